#include "common/platform/machine_watch.h"

#include <fcntl.h>

#include "common/base/kernel_clocks.h"
#include "common/platform/cpu_history.h"
#include "common/platform/file_facts.h"
#include "common/platform/held_folder.h"
#include "common/platform/mapping.h"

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

void withdraw(const std::filesystem::path& notice) try {
  in_held_folder(notice, [](const std::filesystem::path& held) { std::filesystem::remove(held); });
} catch (const std::runtime_error&) {
  return;  // The hook tries too.
}

}  // namespace

void announce_suspend(const std::filesystem::path& notice) {
  if (is_a_strangers(notice)) std::filesystem::remove(notice);
  if (!create_whole(notice, {}, 0, 0644) && is_a_strangers(notice))
    throw std::system_error(EEXIST, std::generic_category(), "cannot create " + notice.string());
}

MachineWatch::MachineWatch(std::filesystem::path suspend_notice, Cpus cpus)
    : suspend_notice_(std::move(suspend_notice)),
      device_events_(cpus == Cpus::kWatched ? ::open("/sys/kernel/uevent_seqnum", O_RDONLY | O_CLOEXEC) : -1),
      device_events_seen_(words_of(device_events_)),
      last_cpu_start_(cpus == Cpus::kWatched ? last_cpu_start() : 0),
      last_{.sources = source_files_.read()},
      most_slept_(most_slept()) {}

bool MachineWatch::stirred() const {
  const std::string available = source_files_.available();
  return (!available.empty() && available != last_.sources.available) ||
         words_of(device_events_) != device_events_seen_;
}

MachineNews MachineWatch::poll(bool notice_may_have_come) {
  const Nanos most = most_slept();
  const bool slept = least_slept() > most_slept_;
  most_slept_ = slept ? most_slept() : most;
  std::error_code ignored;
  if (slept && !suspend_notice_.empty()) withdraw(suspend_notice_);

  MachineNews news{.sources = source_files_.read(),
                   .suspending = (notice_may_have_come || last_.suspending) &&
                                 std::filesystem::exists(suspend_notice_, ignored) &&
                                 !is_a_strangers(suspend_notice_)};
  // A read that fails is no news.
  if (news.sources.current.empty() || news.sources.available.empty()) news.sources = last_.sources;
  news.source_changed = news.sources.current != last_.sources.current;
  news.slept = slept;
  news.resumed = slept || (last_.suspending && !news.suspending);
  if (std::string events = words_of(device_events_); events != device_events_seen_) {
    device_events_seen_ = std::move(events);
    const std::uint64_t latest = last_cpu_start();
    news.cpu_started = latest > last_cpu_start_;
    last_cpu_start_ = std::max(latest, last_cpu_start_);
  }
  return last_ = news;
}

}  // namespace cotime::platform
