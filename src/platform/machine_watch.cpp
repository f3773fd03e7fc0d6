#include "platform/machine_watch.h"

#include "base/kernel_clocks.h"
#include "platform/mapping.h"

namespace cotime::platform {
namespace {

// The two clocks differ by exactly the time spent suspended. The order of the reads decides which way the
// time between them errs, so no threshold is needed.
Nanos most_slept() {
  const Nanos awake = read_clock(CLOCK_MONOTONIC);
  return read_clock(CLOCK_BOOTTIME) - awake;
}

Nanos least_slept() {
  const Nanos since_boot = read_clock(CLOCK_BOOTTIME);
  return since_boot - read_clock(CLOCK_MONOTONIC);
}

}  // namespace

void announce_suspend(const std::filesystem::path& notice) { create_whole(notice, {}, 0, 0644); }

MachineWatch::MachineWatch(std::filesystem::path suspend_notice)
    : suspend_notice_(std::move(suspend_notice)),
      last_{.sources = source_files_.read()},
      most_slept_(most_slept()) {}

MachineNews MachineWatch::look() {
  const Nanos most = most_slept();
  const bool slept = least_slept() > most_slept_;
  most_slept_ = slept ? most_slept() : most;
  std::error_code ignored;
  if (slept) std::filesystem::remove(suspend_notice_, ignored);

  MachineNews news{.sources = source_files_.read(),
                   .suspending = std::filesystem::exists(suspend_notice_, ignored)};
  // A read that fails is no news.
  if (news.sources.current.empty() || news.sources.available.empty()) news.sources = last_.sources;
  news.source_changed = news.sources.current != last_.sources.current;
  news.resumed = slept || (last_.suspending && !news.suspending);
  return last_ = news;
}

}  // namespace cotime::platform
