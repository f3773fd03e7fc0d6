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
    : world(seed), settings_(settings), agent_(std::make_unique<Agent>(settings)) {}

void Rig::freeze(double duration_s, Nanos jump, bool marker) {
  if (marker && dates_markers) {
    ++markers_.signal.word;
    marked_ = {timescale.id, world.reference()};
  } else if (marker) {
    ++markers_.vmclock;
  }
  const RawTime before = world.raw();
  world.advance(seconds(duration_s));
  world.jump_counter(before - world.raw() + jump);
  if (last_) last_->uptime = world.uptime();
  if (last_ && marker) last_->reading = {last_->reading.time, kUnbounded, Status::kHoldover};
}

void Rig::restart_agent() {
  const Evidence kept = synchronizer().evidence();
  agent_ = std::make_unique<Agent>(settings_);
  synchronizer().resume(course(), &kept);
}

Tally Rig::run(double duration_s, bool agent, bool daemon) {
  constexpr Nanos kMidSlew = 100us;
  Tally tally;
  for (const Nanos start = world.uptime(); world.uptime() - start < seconds(duration_s);) {
    const Nanos sleep = agent ? round(daemon, tally, start) : settings_.period;
    for (const Nanos span : {kMidSlew, sleep - kMidSlew}) {
      world.advance(span);
      judge(tally, start);
    }
  }
  return tally;
}

Nanos Rig::round(bool daemon, Tally& tally, Nanos start) {
  rounds::AgentMachine& machine = agent_->machine;
  const records::HostInfo host{.timescale = timescale.id, .steering_limit_ppm = timescale.steering_limit_ppm};
  const auto disrupted = [&] { return page_.check(snapshot()) != clock::Disruption::kNone; };
  const auto wake = [&] {
    if (daemon) heartbeat_.published = world.reference();
    return machine.on(rounds::Woke{disrupted(), host, assurances, paths, heartbeat_, world.raw()});
  };
  ++tally.rounds;
  for (rounds::Action action = wake();;) {
    if (const auto* exchange = std::get_if<rounds::Exchange>(&action)) {
      if (!daemon || machine.samples().size() == exchanges) {
        action = machine.on(rounds::Exchanged{.took = exchange->patience});
        continue;
      }
      ptp::Sample sample = world.exchange(exchange->path);
      sample.hurried = exchange->hurried;
      on_sample(sample);
      action = machine.on(rounds::Exchanged{&sample, sample.t2 - sample.t3});
    } else if (std::holds_alternative<rounds::Check>(action)) {
      world.advance(1us);
      action = machine.on(rounds::Checked{disrupted(), page_.current(), page_.next_switch(world.raw())});
    } else if (const auto* publish = std::get_if<rounds::Publish>(&action)) {
      judge(tally, start);
      page_.publish(*publish->course, snapshot());
      judge(tally, start);
      action = machine.on(rounds::Published{heartbeat_, world.raw()});
    } else {
      const auto& sleep = std::get<rounds::Sleep>(action);
      if (sleep.booking) return sleep.time;
      world.advance(sleep.time);
      action = wake();
    }
  }
}

void Rig::judge(Tally& tally, Nanos start) {
  const clock::Reading now = page_.read(snapshot());
  if (now.status == Status::kUnsynced) return;
  const std::int64_t off = (now.time - world.reference()).count();
  const std::int64_t size = std::abs(off);
  const bool synced = now.status == Status::kSynced;
  ++tally.readings;
  tally.dishonest += size > now.error.count() ? 1 : 0;
  tally.most_ahead = std::max(tally.most_ahead, off);
  tally.most_behind = std::max(tally.most_behind, -off);
  tally.widest_bound = std::max(tally.widest_bound, now.error);
  if (size > kSyncedLimit.count()) tally.within_1us_after = world.uptime() - start;
  if (synced) tally.synced_errors.push_back(size);
  if (!synced) tally.synced_after.reset();
  if (synced && !tally.synced_after) tally.synced_after = world.uptime() - start;

  const Seen seen{now, world.uptime(), course().epoch, page_.synced_until(now),
                  page_.disruptions() + course().contradictions};
  if (last_ && last_->epoch == course().epoch) {
    const Nanos ran = now.time - last_->reading.time;
    const Nanos passed = world.uptime() - last_->uptime;
    const bool was_synced = last_->reading.status == Status::kSynced;
    constexpr Nanos kRounding{3};
    tally.backwards += ran < 0ns ? 1 : 0;
    tally.too_slow +=
        last_->reading.error != kUnbounded && now.error != kUnbounded && ran + kRounding < passed / 2 ? 1 : 0;
    tally.off_rate += was_synced && synced && abs(ran - passed) > passed / 2000 + kRounding ? 1 : 0;
    if (was_synced && seen.upsets == last_->upsets)
      tally.shortened += (synced ? seen.synced_until : now.time) < last_->synced_until ? 1 : 0;
    tally.dropouts += was_synced && !synced ? 1 : 0;
    if (synced && size > kSyncedLimit.count()) tally.synced_while_wrong += passed;
  }
  last_ = seen;
}

}  // namespace cotime::sync::rig
