#include "tools/cli/run_watch.h"

#include <dlfcn.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <gnu/lib-names.h>

#include <algorithm>
#include <cerrno>
#include <csignal>
#include <filesystem>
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

// Whether the loop's thread, or its timer, is still there. One that we cannot look at counts as there.
bool is_there(const run::Tally& tally) {
  if (tally.has_foreign_ids.get()) return !tally.thread_has_ended.get();
  const int timer = tally.timer;
  const auto is_in = [&](int thread) {
    const std::string entry = timer < 0 ? "exe" : fmt::format("fd/{}", timer);
    std::error_code failure;
    const auto link = std::filesystem::read_symlink(
        fmt::format("/proc/{}/task/{}/{}", tally.process, thread, entry), failure);
    return failure ? failure == std::errc::permission_denied : timer < 0 || link == "anon_inode:[timerfd]";
  };
  // A timer may outlast the thread that first read it, or the main one.
  return is_in(tally.thread) || (timer >= 0 && is_in(tally.process));
}

// `now` is on the program's clock. Only a loop that is overdue costs a system call.
void look_at(run::Tally& tally, std::int64_t now) {
  const std::int64_t period = tally.period.load(std::memory_order_acquire);
  if (period == 0) return;
  const std::int64_t counted = tally.counted_until;
  const bool has_just_fired = Int128{now} - std::max(counted, tally.kept_until.load()) < 2 * Int128{period};
  const bool should_run = counted != 0 || tally.is_left_alone.get();
  const bool was_found_ended = tally.has_ended.get() && counted <= tally.seen_running && counted != 0;
  const bool runs = has_just_fired || (should_run && !was_found_ended && is_there(tally));
  if (runs) tally.seen_running = now;
  tally.has_ended.set(!runs);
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
  const bool was_disrupted = !fix.trusted || fix.stretch() != newer_.stretch();
  if (newer_.trusted && was_disrupted) tell_of_loss();
  notices_ = std::move(notices);
  measure_drift(fix);
  // Only a loop steps the clock, since there may be none left.
  const run::ClockOffset offset(ledger_, 0);
  static_cast<void>(offset.follow(fix, offset.leader(), false, was_disrupted));
  const std::int64_t now = fix.kernel + ledger_.offset;
  for (run::Tally& tally : ledger_.tallies) look_at(tally, now);
  if (std::int64_t until = ledger_.steered_until;
      until != 0 && until < now && ::kill(ledger_.steered_process, 0) != 0 && errno == ESRCH)
    ledger_.steered_until.compare_exchange_strong(until, 0);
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
