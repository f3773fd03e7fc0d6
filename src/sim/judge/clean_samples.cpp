#include "sim/judge/clean_samples.h"

#include <algorithm>
#include <cmath>

#include "sim/scenario/active_events.h"

namespace cotime::sim {
namespace {

using namespace std::chrono_literals;

// A 1 us bound allows a round trip of 2 us. 700 ns are left for the machine's own, and for ageing.
constexpr double kHiddenBudgetNs = 1300;
// Virtual time's own round trip is known: little over 200 ns for the hurried exchanges, which only the main
// path makes. So there a path is also clean with this much, if that leaves half its exchanges at the default
// rate.
constexpr double kVirtualHiddenBudgetNs = 1500;
constexpr double kLeastVirtualCleanPerSecond = 64;
// Queueing does not widen a sample, but an agent cannot spin for ever waiting for the reply.
constexpr double kQueueBudgetNs = 1e6;
// With fewer clean exchanges than this, a guest at the default rate sees under 20 a second.
constexpr double kLeastCleanShare = 0.02;
constexpr Nanos kFinestStep = 10ms;
constexpr int kMostSteps = 64;

bool spoils(const Event& event, std::size_t guest) {
  const bool own =
      event.as<Delay>() != nullptr || event.as<Messages>() != nullptr || event.as<Stall>() != nullptr;
  return (own && event.guests[guest]) || event.as<Rogue>() != nullptr;
}

ActiveEvents spoilers_of(const Scenario& scenario, std::size_t guest) {
  return {scenario, [guest](const Event& event) { return spoils(event, guest); }};
}

// Reckons one path at one moment.
class Odds {
 public:
  Odds(const Scenario& scenario, std::size_t guest, ActiveEvents& spoilers, Path path, Nanos time) {
    const GuestSetup& setup = scenario.guests.at(guest);
    to_host_ns_ = -static_cast<double>(setup.floor_to_host.count());
    hidden_ns_ = to_host_ns_ - static_cast<double>(setup.floor_to_guest.count());
    for (const auto& [event, span] : spoilers.at(time)) add(scenario.events[event], span, guest, path, time);
  }

  // Beyond the declared floors.
  [[nodiscard]] double hidden_ns() const { return hidden_ns_; }
  [[nodiscard]] double least_one_way_ns() const { return std::min(to_host_ns_, hidden_ns_ - to_host_ns_); }

  // Takes the delays one by one, so it errs towards clean.
  [[nodiscard]] double clean_share(double hidden_budget_ns) const {
    if (hidden_ns_ > hidden_budget_ns || queue_ns_ > kQueueBudgetNs) return 0;
    double share = delivered_;
    for (const Delay& delay : delays_) {
      const double left =
          delay.where == Where::kHidden ? hidden_budget_ns - hidden_ns_ : kQueueBudgetNs - queue_ns_;
      const double room = left - (delay.share < 1 ? delay.ns.from : 0);
      const double fits = room < 0 ? 0 : 1 - (delay.jitter_ns > 0 ? std::exp(-room / delay.jitter_ns) : 0);
      share *= 1 - delay.share + delay.share * fits;
    }
    return share;
  }

 private:
  void add(const Event& event, const Span& span, std::size_t guest, Path path, Nanos time) {
    const auto* rogue = event.as<Rogue>();
    if (rogue != nullptr && rogue->does == Rogue::Does::kScribble && path == Path::kRing) delivered_ = 0;
    if (!event.guests[guest]) return;
    if (const auto* messages = event.as<Messages>()) delivered_ *= std::pow(1 - messages->lose, 4);
    if (const auto* stall = event.as<Stall>()) delivered_ *= 1 - stall->share;
    if (const auto* delay = event.as<Delay>(); delay != nullptr && delay->paths[path]) {
      const double now_ns = delay->ns.at(span, time);
      delays_.emplace_back(*delay).ns = {now_ns, now_ns};
      if (delay->share < 1) return;
      (delay->where == Where::kHidden ? hidden_ns_ : queue_ns_) += now_ns;
      if (delay->where == Where::kHidden && delay->direction == Direction::kToHost) to_host_ns_ += now_ns;
    }
  }

  double hidden_ns_ = 0;   // That every exchange suffers.
  double to_host_ns_ = 0;  // Its part towards the host.
  double queue_ns_ = 0;
  double delivered_ = 1;
  std::vector<Delay> delays_;
};

bool has_clean_path(const Scenario& scenario, std::size_t guest, ActiveEvents& spoilers, bool is_virtual,
                    Nanos time) {
  const PerPath<bool> in_use = scenario.paths_in_use();
  return std::ranges::any_of(kPaths, [&](Path path) {
    if (!in_use[path]) return false;
    const Odds odds(scenario, guest, spoilers, path, time);
    if (odds.clean_share(kHiddenBudgetNs) >= kLeastCleanShare) return true;
    const bool is_main = path == Path::kLane || !in_use.lane;
    return is_virtual && is_main &&
           odds.clean_share(kVirtualHiddenBudgetNs) * scenario.guests.at(guest).sync_hz >=
               kLeastVirtualCleanPerSecond;
  });
}

// The starts and ends of whatever can spoil the guest's samples, in order.
std::vector<Nanos> edges_of(const Scenario& scenario, std::size_t guest) {
  std::vector<Nanos> edges;
  for (const Event& event : scenario.events) {
    if (!spoils(event, guest)) continue;
    for (const Span& span : event.occurrences()) edges.insert(edges.end(), {span.at, span.until});
  }
  std::ranges::sort(edges);
  return edges;
}

}  // namespace

std::vector<Span> spans_without_clean_samples(const Scenario& scenario, std::size_t guest, bool is_virtual) {
  const std::vector<Nanos> edges = edges_of(scenario, guest);
  ActiveEvents spoilers = spoilers_of(scenario, guest);
  std::vector<Span> spans;
  for (std::size_t i = 1; i < edges.size(); ++i) {
    const Nanos step = std::max(kFinestStep, (edges[i] - edges[i - 1]) / kMostSteps);
    for (Nanos at = edges[i - 1]; at < edges[i]; at += step) {
      const Span span{at, std::min(at + step, edges[i])};
      if (!has_clean_path(scenario, guest, spoilers, is_virtual, at + span.length() / 2))
        spans.push_back(span);
    }
  }
  return spans;
}

Nanos hidden_error_at(const Scenario& scenario, std::size_t guest, Nanos time) {
  ActiveEvents spoilers = spoilers_of(scenario, guest);
  double least = HUGE_VAL;
  for (const Path path : kPaths) {
    if (scenario.paths_in_use()[path])
      least = std::min(least, Odds(scenario, guest, spoilers, path, time).hidden_ns());
  }
  return Nanos{std::llround(std::max(least, 0.0) / 2)};
}

bool floor_exceeds_delay(const Scenario& scenario, std::size_t guest, Nanos time) {
  ActiveEvents spoilers = spoilers_of(scenario, guest);
  return std::ranges::any_of(kPaths, [&](Path path) {
    return scenario.paths_in_use()[path] &&
           Odds(scenario, guest, spoilers, path, time).least_one_way_ns() < 0;
  });
}

}  // namespace cotime::sim
