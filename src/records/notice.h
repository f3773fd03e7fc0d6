// The words from outside a guest that every read of its clock checks.
#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>

namespace cotime::records {

// The start of Linux's vmclock page (/dev/vmclock0).
struct VmclockPage {
  static constexpr std::uint32_t kMagic = 0x4b4c4356;

  std::uint32_t magic;
  std::uint32_t size;
  std::uint16_t version;
  std::uint8_t counter_id;
  std::uint8_t time_type;
  std::uint32_t seq_count;
  std::atomic<std::uint64_t> disruption_marker;
};
static_assert(offsetof(VmclockPage, disruption_marker) == 16);

// One cache line at kNoticeOffset in the guest's private region.
struct alignas(64) Notice {
  // Raised by `cotime mark` before a guest whose counter froze or jumped runs again.
  std::atomic<std::uint64_t> marker;
  // Raised by the daemon when its reference steps, breaks its steering limit, fails, or is another one.
  std::atomic<std::uint64_t> alarm;
  // A time that the reference has already passed, or 0. It is zeroed before `alarm` is raised.
  std::atomic<std::int64_t> host_time_ns;

  void raise_alarm() {
    host_time_ns.store(0);
    alarm.fetch_add(1);
  }
};

constexpr std::size_t kNoticeOffset = 128;

}  // namespace cotime::records
