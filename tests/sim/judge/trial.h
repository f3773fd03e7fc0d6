// A made-up run for the judge: a perfect clock, which a test then spoils.
#pragma once

#include <functional>
#include <set>

#include "sim/judge/verdict.h"
#include "sim/scenario/sample_scenario.h"

namespace cotime::sim {

using namespace std::chrono_literals;

class Trial {
 public:
  static constexpr HostTime kStart{1000h};
  using Spoil = std::function<void(Nanos, Observation&)>;

  // Every event lands as planned.
  explicit Trial(const std::string& events = "", int guests = 1) : scenario(scenario_with(events, guests)) {
    evidence.guests.resize(scenario.guests.size());
    for (std::size_t i = 0; i < scenario.events.size(); ++i) {
      for (const Span& span : scenario.events[i].occurrences()) evidence.faults.push_back({i, span});
    }
  }

  // Adds a reader to guest 0.
  Trial& read(const Spoil& spoil, Nanos gap = 1ms, Nanos until = 20s) {
    ReaderLog& log = evidence.guests[0].readers.emplace_back(kStart, scenario.length);
    log.begin();
    for (Nanos time = 0ns; time < until; time += gap) {
      const HostTime truth = kStart + time;
      Observation seen{
          .before = truth - 20ns, .after = truth + 20ns, .reading = {truth, 300ns, clock::Status::kSynced}};
      spoil(time, seen);
      log.observe(seen);
    }
    return *this;
  }

  // A reader that is honestly in HOLDOVER in these spans.
  Trial& lapse(const std::vector<Span>& spans) {
    return read([&](Nanos time, Observation& seen) {
      for (const Span& span : spans) {
        if (span.contains(time)) hold_over(seen, 0ns, 5us);
      }
    });
  }

  // Guest 0 has a burst in each period of the span, on a perfect counter.
  Trial& exchange(Span span, Nanos round_trip = 400ns, Nanos period = 8ms) {
    for (Nanos at = span.at + period / 2; at < span.until; at += period) {
      const RawTime sent{at};
      const HostTime served = kStart + at + round_trip / 2;
      evidence.guests[0].exchanges.add(at + round_trip,
                                       {.t1 = served, .t2 = sent + round_trip, .t3 = sent, .t4 = served});
    }
    return *this;
  }

  static void hold_over(Observation& seen, Nanos error, Nanos bound) {
    seen.reading = {seen.reading.time + error, bound, clock::Status::kHoldover};
  }

  [[nodiscard]] Verdict verdict() const { return judge(scenario, evidence); }
  [[nodiscard]] GuestVerdict findings() const { return verdict().guests.at(0); }
  [[nodiscard]] std::set<Promise> broken() const {
    std::set<Promise> promises;
    for (const Breach& breach : verdict().breaches) promises.insert(breach.promise);
    return promises;
  }

  Scenario scenario;
  Evidence evidence;
};

inline std::string event(const std::string& kind, double at, double until, const std::string& keys = "") {
  return "[[event]]\nkind = '" + kind + "'\nat = " + std::to_string(at) +
         "\nuntil = " + std::to_string(until) + "\n" + keys + "\n";
}

inline std::string outage(double at, double until) { return event("kill", at, until, "process = 'host'"); }

}  // namespace cotime::sim
