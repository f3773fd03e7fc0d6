// A clock's files, mapped side by side: the page, the ceiling, the region and vmclock. They belong together
// for life. If one is lost, the agent makes a new page and ceiling, and each handle maps new Files.
//
// Nothing here throws, allocates or takes a lock, so a read in a signal handler may map them.
#pragma once

#include <memory>
#include <span>

#include "clock/page/handle.h"
#include "clock/page/record.h"
#include "clock/page/snapshot.h"
#include "common/platform/file_facts.h"
#include "common/platform/mapping.h"
#include "protocol/records/claim.h"
#include "protocol/transport/translation_page.h"

namespace cotime::clock {

// The kernel's boot id, or zeros if that cannot be read.
[[nodiscard]] BootId this_boot() noexcept;
// Whether the file is in memory, and so must be of this boot. Such a file needs no boot id, which a sandbox
// may hide and a container may replace.
[[nodiscard]] bool is_in_memory(const platform::Descriptor& file) noexcept;

[[nodiscard]] inline bool is_counter_of(const PageHeader& header, const struct stat& file) {
  return platform::file_number(file) == header.counter_file &&
         (header.counter_device == 0 || file.st_dev == header.counter_device);
}

struct Files;
struct Unmap {
  void operator()(Files* files) const noexcept;
};
using MappedFiles = std::unique_ptr<Files, Unmap>;

struct Files {
  // What this process knows about the files. It is not shared, and is fixed once the files are attached.
  struct Notes {
    Shared shared;                   // Its `lost` is the flag below.
    mutable std::atomic<bool> lost;  // Set, for example, when zeros replace a file that was cut short.
    std::byte* region = nullptr;     // These files' own, unless it is shared.
    platform::Access access = platform::Access::kRead;
    PageHeader header;  // As it was at the opening.
    std::span<const std::byte> counter_file;
    struct stat page_file{};
    struct stat ceiling_file{};
    struct stat region_file{};  // Zeros if its path did not lead to it.
    bool region_is_device = false;
    bool in_memory = false;          // The page's folder does not outlast a boot.
    const Files* earlier = nullptr;  // The files that the same handle had before.
    Trails trails;                   // Unless they are those of earlier files, or the agent's.
    Record settled;                  // On their page.
  };

  // Maps the page at `path`, and its counter. Returns 0 or an errno, as cotime_open() does. With `earlier`
  // files the page must be of the same boot, and their locked memory is given up if it is needed.
  // Until the two calls below, the other files read as zeros.
  [[nodiscard]] static int map(const char* path, platform::Access access, const Files* earlier,
                               MappedFiles& result) noexcept;

  // These map the files that the header names, from descriptors that were `lent` or else from their paths.
  // They return 0 or an errno: ESTALE if there is only another file.
  [[nodiscard]] int attach_markers(const char* vmclock_path, const char* region_path,
                                   std::span<const platform::Descriptor> lent = {}) noexcept;
  // With kWrite, this process becomes a member.
  [[nodiscard]] int attach_ceiling(const char* path, platform::Access access,
                                   std::span<const platform::Descriptor> lent = {}) noexcept;

  // Uses the markers that `earlier` has mapped, for a reader that may no longer open the region or vmclock.
  // False unless they are the very same files.
  [[nodiscard]] bool share_markers(const Files& earlier) noexcept;

  // Lets go of the files, but for those that `next` shares. Other threads may still be reading here, and find
  // zeros.
  void release(const Files& next) const noexcept;

  template <class Part>
  [[nodiscard]] Part& in_region(std::size_t offset) const {
    return *reinterpret_cast<Part*>(notes.region + offset);
  }
  [[nodiscard]] auto& host_status() const {
    return in_region<records::HostStatus>(records::kHostStatusOffset);
  }
  [[nodiscard]] const auto& translations() const {
    return in_region<transport::TranslationPage>(transport::kTranslationPageOffset);
  }
  [[nodiscard]] const auto& host_consent() const {
    return in_region<decltype(Page::consent)>(offsetof(transport::GuestRegion, consent));
  }
  [[nodiscard]] auto& confirmed() const {
    return in_region<transport::Checksummed<Confirmed>>(Confirmed::kOffset);
  }
  [[nodiscard]] auto& claim() const { return in_region<records::Claim>(records::kClaimOffset); }

  // Finds the host status at a fixed offset, which saves the quick read a load. If the markers are shared
  // with earlier files it finds zeros, and the careful read takes over.
  [[nodiscard]] const records::HostStatus& own_host_status() const {
    return *reinterpret_cast<const records::HostStatus*>(&region[records::kHostStatusOffset]);
  }

  Page page;
  alignas(4096) CeilingFile ceiling_file;
  alignas(4096)
      std::array<std::byte, transport::kTranslationPageOffset + sizeof(transport::TranslationPage)> region;
  alignas(4096) records::VmclockPage vmclock;
  alignas(4096) Notes notes;
  mutable HandleState handle;  // What the library keeps for them. The agent leaves it alone.
};

}  // namespace cotime::clock
