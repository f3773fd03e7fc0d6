#include "plant/hold_ups.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/syscall.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <cstdio>
#include <cstdlib>
#include <ranges>
#include <string>
#include <utility>

#include "common/base/errors.h"

namespace cotime::bench {
namespace {

constexpr std::size_t kPageBytes = 4096;
constexpr std::size_t kRecordBytes = 64 * kPageBytes;

// PERF_RECORD_SWITCH_CPU_WIDE with PERF_SAMPLE_TIME. Each switch leaves one on its way out, and one on its
// way in.
struct Switch {
  perf_event_header header;
  pid_t next_process;
  pid_t next_thread;
  std::int64_t time_ns;
};

platform::Descriptor record_switches() {
  perf_event_attr wanted{};
  wanted.type = PERF_TYPE_SOFTWARE;
  wanted.size = sizeof wanted;
  wanted.config = PERF_COUNT_SW_DUMMY;
  wanted.sample_type = PERF_SAMPLE_TIME;
  wanted.sample_id_all = 1;
  wanted.context_switch = 1;
  const long event = ::syscall(SYS_perf_event_open, &wanted, -1, ::sched_getcpu(), -1, PERF_FLAG_FD_CLOEXEC);
  if (event < 0) throw_errno("cannot record this core's switches");
  return platform::Descriptor(static_cast<int>(event));
}

perf_event_mmap_page* map_records(const platform::Descriptor& event) {
  void* const memory =
      ::mmap(nullptr, kPageBytes + kRecordBytes, PROT_READ | PROT_WRITE, MAP_SHARED, event.get(), 0);
  if (memory == MAP_FAILED) throw_errno("cannot map this core's switches");
  return static_cast<perf_event_mmap_page*>(memory);
}

// A record may wrap around the buffer's end.
Switch record_at(const perf_event_mmap_page* buffer, std::uint64_t offset) {
  const auto* const records = reinterpret_cast<const std::byte*>(buffer) + kPageBytes;
  std::array<std::byte, sizeof(Switch)> bytes{};
  for (std::byte& byte : bytes) byte = records[offset++ % kRecordBytes];
  return std::bit_cast<Switch>(bytes);
}

}  // namespace

HoldUps::HoldUps()
    : statistics_(platform::Descriptor::open("/proc/thread-self/schedstat", O_RDONLY)),
      switches_(record_switches()),
      buffer_(map_records(switches_)),
      waited_(waited_in_all()) {}

void HoldUps::look(Nanos stall) {
  // The switches must include the whole of the wait, and no more.
  Nanos waited = waited_;
  for (std::size_t known = SIZE_MAX; std::exchange(known, turns_.size()) != turns_.size();) {
    waited = waited_in_all();
    read_switches();
  }
  const Nanos wait = waited - std::exchange(waited_, waited);
  if (const Nanos held = std::max(wait, stall); held >= kLeastHoldUp) {
    std::string line =
        std::to_string(read_clock(CLOCK_MONOTONIC_RAW).count()) + ' ' + std::to_string(held.count());
    // What preemptions do not explain came after a wake-up, and so at the end of the sleep.
    Nanos after_waking = wait;
    for (const Turn& turn : turns_) after_waking -= turn.preempted ? turn.length : Nanos{};
    for (const Turn& turn : std::views::reverse(turns_)) {
      const Nanos part = turn.preempted ? turn.length : std::min(turn.length, after_waking);
      if (!turn.preempted) after_waking -= part;
      if (part > Nanos{}) line += ' ' + std::to_string(turn.process) + ':' + std::to_string(part.count());
    }
    ::dprintf(STDOUT_FILENO, "%s\n", line.c_str());
  }
  turns_.clear();
}

// The second number is the thread's time on a run queue.
Nanos HoldUps::waited_in_all() const {
  std::array<char, 80> text{};
  if (::pread(statistics_.get(), text.data(), text.size() - 1, 0) < 0) throw_errno("cannot read schedstat");
  char* rest = nullptr;
  static_cast<void>(std::strtoll(text.data(), &rest, 10));
  return Nanos{std::strtoll(rest, nullptr, 10)};
}

void HoldUps::read_switches() {
  const std::uint64_t head = std::atomic_ref(buffer_->data_head).load(std::memory_order_acquire);
  for (std::uint64_t tail = buffer_->data_tail; tail != head;) {
    const Switch record = record_at(buffer_, tail);
    tail += record.header.size;
    if (record.header.type != PERF_RECORD_SWITCH_CPU_WIDE ||
        (record.header.misc & PERF_RECORD_MISC_SWITCH_OUT) == 0)
      continue;
    if (running_) {
      current_.preempted = (record.header.misc & PERF_RECORD_MISC_SWITCH_OUT_PREEMPT) != 0;
    } else {
      current_.length = Nanos{record.time_ns} - switched_at_;
      turns_.push_back(current_);
    }
    running_ = record.next_thread == self_;
    current_.process = record.next_process;
    switched_at_ = Nanos{record.time_ns};
  }
  std::atomic_ref(buffer_->data_tail).store(head, std::memory_order_release);
}

}  // namespace cotime::bench
