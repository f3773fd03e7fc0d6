#include "servo/sync/rig.h"

#include <algorithm>
#include <cstdlib>
#include <utility>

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
    marked_before_ = std::exchange(marked_, {timescale.id, world.reference()});
  } else if (marker) {
    ++markers_.vmclock;
  }
  const RawTime before = world.raw();
  world.advance(seconds(duration_s));
  world.jump_counter(before - world.raw() + jump);
  if (last_) last_->uptime = world.uptime();
  held_ = held_ || marker;
  if (last_ && marker) {
    last_->reading = {last_->reading.time, kUnbounded, Status::kHoldover};
    last_->held = true;
  }
}

void Rig::restart_agent(const Settings& settings) {
  settings_ = settings;
  const Memory memory = synchronizer().memory();
  const Evidence kept = synchronizer().evidence();
  const records::SyncReport earlier = synchronizer().diagnostics();
  agent_ = std::make_unique<Agent>(settings_);
  synchronizer().resume(model(), &kept, &memory);
  synchronizer().take_over(earlier);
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
  const records::HostInfo host{
      .timescale = timescale.id,
      .steering_limit_ppm = timescale.steering_limit_ppm,
      .serial = static_cast<std::uint64_t>((world.uptime() - daemon_started_) / 250ms)};
  const auto disrupted = [&] { return page_.check(view()) != clock::Disruption::kNone; };
  if (daemon) published_ = world.reference();
  ++tally.rounds;
  const bool skims = std::exchange(markers_seen_, markers_) == markers_ && !drops_publications &&
                     machine.may_skim(host, assurances, world.raw());
  for (auto action = machine.on(
           rounds::Woke{!skims && disrupted(), host, assurances, paths, published_, world.raw(), skims});
       ;) {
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
      world.advance(publishing_stall);
      judge(tally, start);
      const std::uint64_t epoch = model().epoch;
      if (!drops_publications) page_.publish(*publish->model, view());
      if (model().epoch != epoch && model().by_consent != 0) synchronizer().end_consent();
      held_ = held_ && synchronizer().evidence().empty();
      judge(tally, start);
      action = machine.on(rounds::Published{published_, world.raw()});
    } else if (std::holds_alternative<rounds::Keep>(action)) {
      ++tally.spot_checks;
      action = machine.on(rounds::Published{published_, world.raw()});
    } else {
      return std::get<rounds::Sleep>(action).time;
    }
  }
}

void Rig::judge(Tally& tally, Nanos start) {
  const clock::Reading now = page_.read(view());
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

  const Seen seen{now,
                  world.uptime(),
                  model().epoch,
                  page_.synced_until(now),
                  page_.disruptions() + model().contradictions,
                  held_};
  if (last_ && last_->epoch == seen.epoch) {
    compare(*last_, seen, tally);
    if (synced && size > kSyncedLimit.count()) tally.synced_while_wrong += seen.uptime - last_->uptime;
  }
  last_ = seen;
}

void Rig::compare(const Seen& last, const Seen& seen, Tally& tally) {
  constexpr Nanos kRounding{3};
  const Nanos ran = seen.reading.time - last.reading.time;
  const Nanos passed = seen.uptime - last.uptime;
  const bool synced = seen.reading.status == Status::kSynced;
  if (ran < 0ns) ++tally.backwards;
  if (!last.held && ran + kRounding < passed / 2) ++tally.too_slow;
  if (last.reading.status != Status::kSynced) return;
  if (!synced) ++tally.dropouts;
  if (synced && abs(ran - passed) > passed / 2000 + kRounding) ++tally.off_rate;
  if (seen.upsets == last.upsets && (synced ? seen.synced_until : seen.reading.time) < last.synced_until)
    ++tally.shortened;
}

}  // namespace cotime::sync::rig
