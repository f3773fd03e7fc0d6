#include "daemon/standby/virtual_clocks.h"

#include <sys/syscall.h>

#include <cmath>
#include <fstream>

#include "common/base/kernel_clocks.h"
#include "daemon/standby/stepped_thread.h"

namespace cotime::stepped {
namespace {

using namespace std::chrono_literals;

constexpr std::chrono::seconds kTaiOffset{37};
constexpr Nanos kUtcAtBoot = std::chrono::sys_days{std::chrono::March / 10 / 2026}.time_since_epoch();
constexpr Nanos kReadTakes{40};

VirtualClocks* clocks = nullptr;

// Its one segment stands still, so the counter is whatever its offset is.
platform::Mapping still_counter(const std::filesystem::path& path) {
  std::ofstream(path) << std::string(sizeof(platform::CounterHeader) + sizeof(platform::CounterSegment),
                                     '\0');
  platform::Mapping file(path, platform::Access::kWrite);
  file.as<platform::CounterHeader>().magic = platform::CounterHeader::kMagic;
  file.as<platform::CounterHeader>().segment_count = 1;
  return file;
}

HostTime read_by_product(clockid_t clock, std::uintptr_t caller) {
  Thread::pass({caller, 0});
  if (!Thread::is_stepping()) clocks->at_each_read();
  clocks->go_to(clocks->now() + kReadTakes / 2);
  const HostTime time = clocks->read(clock);
  clocks->go_to(clocks->now() + kReadTakes / 2);
  Thread::pass({caller, 1});
  return time;
}

}  // namespace

VirtualClocks::VirtualClocks(const std::filesystem::path& counter_file, bool wobbles)
    : counter_(still_counter(counter_file)), wobbles_(wobbles) {
  clocks = this;
  go_to(now_);
}

VirtualClocks::~VirtualClocks() { clocks = nullptr; }

HostTime VirtualClocks::unharmed(clockid_t clock, Nanos at) const {
  if (clock == CLOCK_MONOTONIC_RAW) return HostTime{at};
  const Nanos steered = at + Nanos{wobbles_ ? std::lround(2000 * std::sin(real(at) / 4e6)) : 0};
  if (clock == CLOCK_MONOTONIC || clock == CLOCK_BOOTTIME) return HostTime{steered};
  return HostTime{steered + kUtcAtBoot + (clock == CLOCK_TAI ? kTaiOffset : 0s)};
}

HostTime VirtualClocks::read(clockid_t clock) const {
  const HostTime time = unharmed(clock, now_);
  if (!harmed_at_ || clock == CLOCK_MONOTONIC_RAW) return time;
  const Nanos bent{std::lround(real(now_ - *harmed_at_) * bend_ppm_ * 1e-6)};
  return time + bent + (clock == CLOCK_REALTIME || clock == CLOCK_TAI ? step_ : 0ns);
}

void VirtualClocks::go_to(Nanos time) {
  now_ = time;
  counter_.as<platform::CounterHeader>().offset_ns.store(time.count(), std::memory_order_relaxed);
}

void VirtualClocks::step(Nanos by) {
  harmed_at_ = now_;
  step_ = by;
}

void VirtualClocks::bend(double ppm) {
  harmed_at_ = now_;
  bend_ppm_ = ppm;
}

platform::SystemClock::Discipline VirtualClocks::discipline() const {
  Discipline result{.state = TIME_OK};
  result.values.tai = kTaiOffset.count();
  result.values.time.tv_sec = read(CLOCK_REALTIME).time_since_epoch() / 1s;
  return result;
}

}  // namespace cotime::stepped

// NOLINTBEGIN(bugprone-reserved-identifier, readability-identifier-naming): the linker's names.
extern "C" {

int __real_clock_gettime(clockid_t, timespec*);
long __real_syscall(long, long, long, long, const timespec*, long, long);

int __wrap_clock_gettime(clockid_t clock, timespec* time) {
  using namespace cotime;
  if (stepped::clocks == nullptr) return __real_clock_gettime(clock, time);
  const auto caller = reinterpret_cast<std::uintptr_t>(__builtin_return_address(0));
  *time = to_timespec(stepped::read_by_product(clock, caller).time_since_epoch());
  return 0;
}

// A responder sleeps on a futex.
long __wrap_syscall(long number, long first, long second, long third, const timespec* timeout, long fifth,
                    long sixth) {
  using namespace cotime;
  if (stepped::clocks == nullptr || number != SYS_futex)
    return __real_syscall(number, first, second, third, timeout, fifth, sixth);
  stepped::Thread::sleep(std::chrono::seconds{timeout->tv_sec} + Nanos{timeout->tv_nsec});
  return 0;
}
}
// NOLINTEND(bugprone-reserved-identifier, readability-identifier-naming)
