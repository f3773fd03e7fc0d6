// What a read of the clock looks at besides the page: the counter, the markers and the host's time.
#pragma once

#include <emmintrin.h>

#include <atomic>
#include <cstdint>
#include <filesystem>
#include <optional>
#include <span>

#include "clock/page.h"
#include "platform/counter.h"
#include "platform/mapping.h"
#include "records/host_status.h"
#include "transport/translation_page.h"

namespace cotime::clock {

// What readers map, read-only, besides the page.
struct Sources {
  std::filesystem::path counter;  // A counter file; empty for the TSC at its nominal rate.
  std::filesystem::path vmclock;  // Empty if there is none.
  std::filesystem::path region;   // The guest's private region, which holds the HostStatus.
};

constexpr std::uint64_t kDeviceIdentity = std::uint64_t{1} << 63;

// A file's inode, or a device's number, since each sandbox has its own node for a device. 0 for an empty
// path. Throws std::system_error.
[[nodiscard]] std::uint64_t file_identity(const std::filesystem::path& path);

// Throws BadInput unless it is a whole counter file.
[[nodiscard]] platform::Mapping map_counter_file(const std::filesystem::path& path);

// One pair of marker files, mapped. It never changes, and lasts as long as its MappedInputs.
struct View {
  struct Glance {
    std::uint64_t digest;
    HostTime host;
  };

  std::uint64_t files_digest = 0;
  const std::byte* region = nullptr;
  const records::VmclockPage* vmclock = nullptr;
  MarkerFiles files;
  std::size_t region_size = 0;
  std::size_t vmclock_size = 0;
  const View* older = nullptr;

  [[nodiscard]] const records::HostStatus& host_status() const {
    return *reinterpret_cast<const records::HostStatus*>(region + records::kHostStatusOffset);
  }

  // Take these after the counter: they are raised before a guest runs again.
  [[nodiscard]] Markers markers() const {
    return {host_status().signal(), vmclock->disruption_marker.load(std::memory_order_acquire)};
  }

  // The markers and the host's time, in one access to the region, made after `counter` was read.
  [[nodiscard, gnu::always_inline]] Glance glance(std::uint64_t counter) const {
    __m128i words;
    asm volatile("movdqa %1, %0" : "=x"(words) : "m"(platform::after(counter, host_status())) : "memory");
    const auto signal = static_cast<std::uint64_t>(_mm_cvtsi128_si64(words));
    return {digest_of({{signal}, vmclock->disruption_marker.load(std::memory_order_acquire)}, files_digest),
            host_time(_mm_cvtsi128_si64(_mm_unpackhi_epi64(words, words)))};
  }
};

class MappedInputs {
 public:
  // Maps the page's counter. It has no marker files until follow().
  explicit MappedInputs(const Page& page);
  MappedInputs(const MappedInputs&) = delete;
  MappedInputs& operator=(const MappedInputs&) = delete;
  ~MappedInputs();

  // Maps these files, unless it has them already, from their paths or else from descriptors that were `lent`.
  // Returns 0 or an errno: ESTALE if a path names another file. It takes no lock and does not allocate, so
  // any thread or signal handler may call it.
  int follow(const MarkerFiles& files, const PathText& vmclock, const PathText& region,
             std::span<const platform::Descriptor> lent = {}) noexcept;

  // Pairs with follow().
  [[nodiscard]] const View& view() const { return *view_.load(std::memory_order_acquire); }

  // Of the page that is mapped now.
  [[nodiscard]] platform::Counter counter() const {
    return counter_file_ ? platform::Counter(counter_file_->as<const platform::CounterHeader>())
                         : platform::Counter(page_.header.tick_scale);
  }

  // The dates of the marker and the alarm are fetched only if the signal is not the `known` one.
  [[nodiscard]] Snapshot look(const View& view, records::Signal known) const;

  [[nodiscard]] const transport::TranslationPage& translations() const {
    return *reinterpret_cast<const transport::TranslationPage*>(view().region +
                                                                transport::kTranslationPageOffset);
  }

 private:
  std::atomic<const View*> view_;
  const Page& page_;
  std::optional<platform::Mapping> counter_file_;
  // A signal whose marker was given up on, because the process that was raising it has stalled or died.
  mutable std::atomic<std::uint64_t> abandoned_{0};
};

}  // namespace cotime::clock
