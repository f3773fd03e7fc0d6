#include "tools/cli/run_watch.h"

#include <dlfcn.h>
#include <fcntl.h>
#include <gnu/lib-names.h>

#include <algorithm>
#include <csignal>
#include <stdexcept>
#include <string>
#include <thread>
#include <utility>

#include "common/base/kernel_clocks.h"

namespace cotime::cli {
namespace {

// Straight from the C library, since this command may itself be under `cotime run`. The static command
// can open no library, and none can be preloaded into it.
std::int64_t kernels_monotonic() {
  static void* const library = ::dlopen(LIBC_SO, RTLD_NOW);
  static const auto read =
      library != nullptr ? reinterpret_cast<decltype(&::clock_gettime)>(::dlsym(library, "clock_gettime"))
                         : &::clock_gettime;
  timespec time{};
  read(CLOCK_MONOTONIC, &time);
  return (std::chrono::seconds{time.tv_sec} + Nanos{time.tv_nsec}).count();
}

}  // namespace

RunWatch::RunWatch(run::Ledger& ledger, int file)
    : ledger_(ledger), file_(file), signal_(ledger.schedule.untrusted_signal) {
  if (const int failure = clock_.open(ledger))
    throw std::runtime_error(std::string(ledger.clock_page.data()) + ": " + cotime_strerror(failure));
  poll();
  std::this_thread::sleep_for(kInterval);
  poll();
}

void RunWatch::poll() {
  std::vector<run::Notice> notices(ledger_.notices.begin(), ledger_.notices.end());
  const run::Fix fix = clock_.fix(ledger_, kernels_monotonic);
  ledger_.trusted = fix.trusted;
  if (newer_.trusted && fix.stretch() != newer_.stretch()) tell_of_loss();
  notices_ = std::move(notices);
  measure_drift(fix);
  // Only a loop steps the clock, since there may be none left.
  const run::ClockOffset offset(ledger_, 0);
  static_cast<void>(offset.follow(fix, offset.leader(), false));
}

// Over the last second or two.
void RunWatch::measure_drift(const run::Fix& fix) {
  constexpr Nanos kWindow = std::chrono::seconds{1};
  if (!fix.trusted || fix.stretch() != newer_.stretch()) older_ = newer_ = fix;
  if (fix.kernel - newer_.kernel > kWindow.count()) older_ = std::exchange(newer_, fix);
  const Nanos span{fix.now.time_ns - older_.now.time_ns};
  if (span < kInterval / 2) return;
  const double drift = real(Nanos{fix.kernel - older_.kernel} - span) / real(span);
  if (std::abs(drift) <= kKernelSteering) ledger_.drift = drift;
}

// A notice that has changed since the clock was last trusted is that of a process which has seen the loss.
void RunWatch::tell_of_loss() {
  for (std::size_t place = 0; place < notices_.size() && signal_ != 0; ++place) {
    run::Notice seen = notices_[place];
    flock holder{.l_type = F_WRLCK, .l_whence = SEEK_SET, .l_start = static_cast<off_t>(place), .l_len = 1};
    if (seen.owner == 0 || ::fcntl(file_, F_GETLK, &holder) != 0 || holder.l_type == F_UNLCK ||
        holder.l_pid <= 0 || ::kill(holder.l_pid, 0) != 0 ||
        !ledger_.notices[place].compare_exchange_strong(seen, seen.next(true)))
      continue;
    ++ledger_.signals;
    ::kill(holder.l_pid, signal_);
  }
}

}  // namespace cotime::cli
