#include "sync/rig.h"

#include <algorithm>
#include <cstdlib>

namespace cotime::sync::rig {

using clock::Status;
using namespace std::chrono_literals;

std::int64_t quantile(std::vector<std::int64_t> values, double share) {
  if (values.empty()) return 0;
  const auto rank = static_cast<std::ptrdiff_t>(share * static_cast<double>(values.size() - 1));
  std::ranges::nth_element(values, values.begin() + rank);
  return values[rank];
}

Rig::Rig(std::uint64_t seed, const Settings& settings)
    : world(seed), settings_(settings), synchronizer_(settings) {}

void Rig::freeze(double duration_s, Nanos jump, bool marker) {
  const RawTime before = world.raw();
  const HostTime held = reading().time;
  world.advance(seconds(duration_s));
  world.jump_counter(before - world.raw() + jump);
  if (last_) last_->uptime = world.uptime();
  if (!marker) return;
  if (last_) last_->reading.status = std::min(last_->reading.status, Status::kHoldover);
  synchronizer().disrupt();
  if (course_.ceiling == Status::kUnsynced) return;
  const clock::Line line{world.raw(), jump > 0ns ? reading().time : held, {clock::Rate::kOne}};
  course_ = {line, line, {}, Status::kHoldover, course_.epoch};
}

void Rig::restart_agent() {
  const Evidence kept = synchronizer_->evidence();
  synchronizer_.emplace(settings_).resume(course_, &kept);
}

Tally Rig::run(double duration_s, bool agent, bool daemon) {
  Tally tally;
  const Nanos start = world.uptime();
  for (Nanos next = start; world.uptime() - start < seconds(duration_s);) {
    if (daemon) {
      synchronizer().follow(timescale);
      for (const Path path : burst) {
        const ptp::Sample sample = world.exchange(path);
        on_sample(sample);
        synchronizer().observe(sample);
      }
    }
    world.advance(1us);
    judge(tally, start);
    if (agent) course_ = synchronizer().steer(course_, world.raw());
    judge(tally, start);
    world.advance(100us);  // In the midst of most slews.
    judge(tally, start);
    while (next <= world.uptime()) next += agent ? synchronizer().period() : settings_.period;
    world.advance(next - world.uptime());
    judge(tally, start);
  }
  return tally;
}

void Rig::judge(Tally& tally, Nanos start) {
  const clock::Reading now = reading();
  if (now.status == Status::kUnsynced) return;
  const std::int64_t size = std::abs(error());
  const bool synced = now.status == Status::kSynced;
  ++tally.readings;
  tally.dishonest += size > now.error.count() ? 1 : 0;
  tally.most_ahead = std::max(tally.most_ahead, error());
  tally.most_behind = std::max(tally.most_behind, -error());
  tally.widest_bound = std::max(tally.widest_bound, now.error);
  if (size > kSyncedLimit.count()) tally.within_1us_after = world.uptime() - start;
  if (synced) tally.synced_errors.push_back(size);
  if (!synced) tally.synced_after.reset();
  if (synced && !tally.synced_after) tally.synced_after = world.uptime() - start;

  if (last_ && last_->epoch == course_.epoch) {
    const Nanos ran = now.time - last_->reading.time;
    const Nanos passed = world.uptime() - last_->uptime;
    const bool was_synced = last_->reading.status == Status::kSynced;
    constexpr Nanos kRounding{3};
    tally.backwards += ran < 0ns ? 1 : 0;
    tally.too_slow += ran + kRounding < passed / 2 ? 1 : 0;
    tally.off_rate += was_synced && synced && abs(ran - passed) > passed / 2000 + kRounding ? 1 : 0;
    tally.dropouts += was_synced && !synced ? 1 : 0;
    if (synced && size > kSyncedLimit.count()) tally.synced_while_wrong += passed;
  }
  last_ = {now, world.uptime(), course_.epoch};
}

}  // namespace cotime::sync::rig
