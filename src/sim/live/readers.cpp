#include "sim/live/readers.h"

#include <algorithm>
#include <thread>
#include <utility>

#include "sim/judge/translation_probe.h"
#include "sim/scenario/random.h"

namespace cotime::sim {
namespace {

using namespace std::chrono_literals;

// A wake-up costs as much as a thousand reads, so readers read in batches. Each guest gets one this often,
// unless the wake-ups would then take more than about a fifth of their cores, or a twentieth beside a load.
Nanos gap_between_batches(const Setting& setting) {
  constexpr Nanos kLeastGap = 4ms;
  const Nanos gap_per_guest_on_one_core = setting.placement.watchers_crowded() ? 1200us : 300us;
  const auto guests = std::ssize(setting.scenario.guests);
  return std::max(kLeastGap,
                  gap_per_guest_on_one_core * guests / std::ssize(setting.placement.watchers_cores()));
}

clock::Status read_once(cotime_clock* clock, SharedMaxima::View& maxima, ReaderLog& log,
                        TranslationProbe& probe, bool asks_promise, bool dated) {
  maxima.take_snapshot();
  const HostTime before = true_now();
  const cotime_reading reading = cotime_now(clock);
  const HostTime after = true_now();
  const auto status = static_cast<clock::Status>(reading.status);
  const auto floors = maxima.raise(reading.epoch, host_time(reading.time_ns),
                                   {cotime_is_member(clock) != 0, status == clock::Status::kSynced, dated});
  log.observe({.floor = floors.in_epoch,
               .earlier_epochs_floor = floors.in_earlier_epochs,
               .observed_floor = floors.observed_earlier,
               .before = before,
               .after = after,
               .reading = {host_time(reading.time_ns), Nanos{reading.error_ns}, status},
               .disruptions = reading.disruptions,
               .epoch = reading.epoch,
               .synced_until = host_time(
                   asks_promise && status == clock::Status::kSynced ? cotime_synced_until(clock) : 0)});
  probe.translate(before, reading, after);
  return status;
}

}  // namespace

OpenClock open_clock(const Setting& setting, std::size_t guest) {
  const auto path = Workspace::clock(setting.workspace.guest(guest));
  cotime_clock* clock = nullptr;
  while (cotime_open(path.c_str(), &clock) != 0) std::this_thread::sleep_for(gap_between_batches(setting));
  return {clock, cotime_close};
}

void read_clock(const Setting& setting, std::size_t guest, cotime_clock* clock, ReaderLog& log,
                std::size_t readers, double reads_per_s) {
  constexpr std::int64_t kReadsAtBell = 200;     // Enough for the readers, who all wake, to overlap.
  constexpr std::int64_t kReadsForPromise = 16;  // The rest follow closely, which a small step back needs.
  GuestSharedState& shared = setting.shared.guest(guest);
  Random random(setting.scenario.seed, {kMachineStream, setting.shared.next_stream()});
  const Nanos mean_gap = gap_between_batches(setting) * static_cast<std::int64_t>(readers);
  const double rate = reads_per_s / static_cast<double>(readers);

  const auto translate = [clock](clock::Scale scale, const cotime_reading& reading, cotime_reading& result) {
    return (scale == clock::Scale::kTai ? cotime_to_tai : cotime_to_utc)(clock, &reading, &result);
  };
  TranslationProbe probe(setting.scenario,
                         {setting.shared.start, [&] { return setting.shared.now(); }, translate},
                         shared.translations[shared.readers_started++ % shared.translations.size()]);
  SharedMaxima::View maxima(shared.maxima, log.confined);
  log.begin();
  std::uint32_t heard = shared.bell.rings();
  double owed = 1;
  Nanos last = setting.shared.now();
  for (Nanos now = last; now < setting.scenario.length; now = setting.shared.now()) {
    // What was missed during a pause is not made up.
    owed += rate * in_seconds(std::min(now - std::exchange(last, now), mean_gap * 4));
    const std::uint32_t rings = shared.bell.rings();
    const bool rung = std::exchange(heard, rings) != rings;
    // However few reads were asked for, the judge needs one in each batch to date a recovery.
    const auto count = std::max(static_cast<std::int64_t>(owed), rung ? kReadsAtBell : 1);
    for (std::int64_t i = 0; i < count; ++i) {
      const clock::Status status =
          read_once(clock, maxima, log, probe, i % kReadsForPromise == 0, setting.scenario.marks_region());
      if (i > 0) continue;
      shared.bell.answer(heard);
      shared.last_status.store(status, std::memory_order_relaxed);
    }
    owed = std::max(0.0, owed - static_cast<double>(count));
    // At random, so that batches meet every phase of the agent's period, and each other.
    shared.bell.wait(heard, std::chrono::round<Nanos>(mean_gap * random.within({0.5, 1.5})));
  }
}

}  // namespace cotime::sim
