// What a read of the clock looks at besides the page: the counter, the markers and the host's time.
#pragma once

#include <atomic>
#include <cstdint>
#include <filesystem>
#include <optional>

#include "clock/page.h"
#include "platform/counter.h"
#include "platform/mapping.h"
#include "records/notice.h"
#include "transport/translation_page.h"

namespace cotime::clock {

// What readers map, read-only, besides the page.
struct Sources {
  std::filesystem::path counter;  // A counter file; empty for the TSC at its nominal rate.
  std::filesystem::path vmclock;  // Empty if there is none.
  std::filesystem::path region;   // The guest's private region, which holds the Notice.
};

// 0 for an empty path. Throws std::system_error.
[[nodiscard]] std::uint64_t inode_of(const std::filesystem::path& path);

// Throws BadInput unless it is a whole counter file.
[[nodiscard]] platform::Mapping map_counter_file(const std::filesystem::path& path);

// The first pages of a file, at an address that stays the same when the file is exchanged under other
// threads' reads. It holds zeros until it shows a file.
class Window {
 public:
  explicit Window(std::size_t size = 4096);
  Window(const Window&) = delete;
  Window& operator=(const Window&) = delete;
  ~Window();

  // Returns 0 or an errno: ESTALE if the path names a file with another inode. Inode 0 means no file.
  int show(const PathField& path, std::uint64_t inode) noexcept;

  template <class T>
  [[nodiscard]] const T& as(std::size_t offset = 0) const {
    return *reinterpret_cast<const T*>(static_cast<const std::byte*>(address_) + offset);
  }

 private:
  std::size_t size_;
  void* address_;
  std::atomic<std::uint64_t> inode_{0};
};

class Surroundings {
 public:
  // Maps the page's counter. The markers are all zero until follow().
  explicit Surroundings(const Page& page);

  // Maps these files from the page's paths, unless it has them already. Returns 0 or an errno.
  int follow(const Page& page, const MarkerFiles& files) noexcept;

  // Pairs with follow(): whoever sees a digest reads markers from those files.
  [[nodiscard]] std::uint64_t files_digest() const { return files_digest_.load(std::memory_order_acquire); }

  [[nodiscard]] const platform::Counter& counter() const { return counter_; }
  [[nodiscard]] const records::VmclockPage& vmclock() const { return vmclock_.as<records::VmclockPage>(); }

  // Read these after the counter: they are raised before a guest runs again.
  [[nodiscard]] Markers markers() const {
    const records::Notice& told = notice();
    return {vmclock().disruption_marker.load(std::memory_order_acquire),
            told.marker.load(std::memory_order_acquire), told.alarm.load(std::memory_order_acquire)};
  }

  // Read this before the counter, or it may be later than the reading for no fault of the clock's.
  [[nodiscard]] HostTime host_time() const {
    return cotime::host_time(notice().host_time_ns.load(std::memory_order_acquire));
  }

  [[nodiscard]] const transport::TranslationPage& translations() const {
    return region_.as<transport::TranslationPage>(transport::kTranslationPageOffset);
  }

 private:
  [[nodiscard]] const records::Notice& notice() const {
    return region_.as<records::Notice>(records::kNoticeOffset);
  }

  std::optional<platform::Mapping> counter_file_;
  platform::Counter counter_;
  Window vmclock_;
  Window region_{transport::kTranslationPageOffset + sizeof(transport::TranslationPage)};
  std::atomic<std::uint64_t> files_digest_{0};
};

// True if the reference had passed the far edge of the bound before the reading was taken.
[[nodiscard]] constexpr bool host_is_ahead(HostTime host, const Reading& reading) {
  return ns(host) != 0 && reading.status != Status::kUnsynced && reading.error != kUnbounded &&
         Int128{ns(host)} - ns(reading.time) > reading.error.count();
}

}  // namespace cotime::clock
