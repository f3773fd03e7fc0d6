// Hidden delays and stalls in one guest. They pass on the agent's own thread, so they hold up no other guest.
//
// Everything is drawn when an exchange begins. What is left between a stamp and the queue is one table
// look-up, the same in both directions, since any difference would show as clock error. A refreshed stamp
// takes as long as its message, so a stream gets no second draw.
#include <algorithm>
#include <csignal>
#include <thread>
#include <utility>

#include "protocol/regions/regions.h"
#include "sim/injector/injector_context.h"
#include "sim/injector/process_tree.h"
#include "sim/injector/traffic.h"
#include "sim/scenario/fault_draws.h"

namespace cotime::sim {
namespace {

using platform::Point;

constexpr std::size_t index_of(Point point) { return static_cast<std::size_t>(point); }

struct Plan {
  std::uint64_t spin_ticks = 0;
  bool has_more = false;
};

constexpr std::size_t kPoints = index_of(Point::kPublishEnd) + 1;
constexpr std::array<Plan, kPoints> kIdle = [] {
  std::array<Plan, kPoints> plans{};
  for (const Point point :
       {Point::kRoundBegin, Point::kExchangeBegin, Point::kExchangeEnd, Point::kPublishEnd})
    plans[index_of(point)].has_more = true;
  return plans;
}();

class AgentInjector final : public platform::FaultPoints {
 public:
  AgentInjector(InjectorContext& context, std::size_t guest, GuestSharedState& shared)
      : context_(context),
        shared_(shared),
        draws_(context.scenario, guest, context.shared.next_stream(), shared_.agent_hits),
        traffic_(context.shared),
        ring_(regions::ring_path(context.workspace.regions())) {}

  void at(Point point, Path path, std::uint16_t /*port*/) override {
    const Plan& plan = plans_[index_of(point)];
    if (plan.spin_ticks != 0) {
      const std::uint64_t until = platform::ordered_ticks() + plan.spin_ticks;
      while (platform::ordered_ticks() < until) {
      }
    }
    // Else the processor guesses past the spin and fetches the frame's line, so part of the delay is lost.
    _mm_lfence();
    if (plan.has_more) [[unlikely]]
      do_more(point, path);
  }

  // Time that the guest spends frozen does not count.
  bool sleep_for(Nanos time, const platform::Bell& bell) override {
    const Nanos began = context_.shared.now();
    Nanos frozen = shared_.frozen_for;
    const Nanos due = began + time - frozen;
    bool rung = bell.sleep_for(time);
    while (!rung && frozen != shared_.frozen_for.load()) {
      frozen = shared_.frozen_for;
      rung = bell.sleep_for(due + frozen - context_.shared.now());
    }
    shared_.rounds_due.push(std::min(due + frozen, context_.shared.now()));
    return rung;
  }

  void streaming() override {
    for (const Point point : {Point::kAfterSendStamp, Point::kBeforeReceiveStamp})
      spared_[index_of(point)] = stalls_[index_of(point)].spared_stamps();
  }

  void exchanged(const ptp::Sample& sample) override {
    const Burst next = Burst::of(context_.shared.now(), sample);
    if (burst_ && burst_->absorb(next)) return;
    end_burst();
    burst_ = next;
  }

 private:
  void end_burst() {
    if (const auto burst = std::exchange(burst_, std::nullopt)) shared_.bursts.push(*burst);
  }

  // An exchange that times out skips some points, and so may a publication. A stall that was meant for
  // one of those lands at the last point instead.
  [[gnu::noinline]] void do_more(Point point, Path path) {
    switch (point) {
      case Point::kRoundBegin:
        end_burst();
        shared_.round_starts.push(context_.shared.now());
        return;
      case Point::kExchangeBegin:
        draw(path);
        return;
      case Point::kExchangeEnd:
        spared_ = {};
        land_stalls(Point::kBeforeSendStamp, point);
        return;
      case Point::kPublishEnd:
        end_burst();
        land_stalls(Point::kPublishBegin, point);
        return;
      default:
        if (spared_[index_of(point)]-- <= 0) land_stalls(point, point);
    }
  }

  void draw(Path path) {
    const Nanos now = context_.shared.now();
    const auto hidden = [&](Direction direction) {
      return context_.shared.ticks_in(draws_.delay(now, direction, Where::kHidden, path));
    };
    plans_[index_of(Point::kAfterSendStamp)].spin_ticks = hidden(Direction::kToHost);
    plans_[index_of(Point::kBeforeReceiveStamp)].spin_ticks = hidden(Direction::kToGuest);
    if (const auto stall = draws_.stall_in_guest(now)) {
      const auto point = index_of(point_between(Point::kBeforeSendStamp, Point::kPublishEnd, stall->place));
      stalls_[point] = {stall->scope, stalls_[point].length + stall->length};
      plans_[point].has_more = true;
    }
    if (path == Path::kRing && !context_.shared.senders_have_core) stand_in_for_neighbours(now);
  }

  void stand_in_for_neighbours(Nanos now) {
    const Nanos wait = draws_.ring_backlog(now);
    auto* const ring = wait > Nanos::zero() ? ring_.current<transport::RingRegion>() : nullptr;
    if (ring != nullptr)
      count_traffic(context_.scenario, now, traffic_.top_up(*ring, wait), shared_.agent_hits);
  }

  void land_stalls(Point first, Point last) {
    for (std::size_t point = index_of(first); point <= index_of(last); ++point) {
      const DrawnStall stall = std::exchange(stalls_[point], {});
      plans_[point].has_more = kIdle[point].has_more;
      if (stall.length > Nanos::zero()) freeze(stall, first >= Point::kPublishBegin);
    }
  }

  void freeze(const DrawnStall& stall, bool publishing) {
    const auto until = std::chrono::steady_clock::now() + stall.length;
    const auto applications = process_tree(stall.scope == Process::kGuest ? shared_.applications.load() : 0);
    signal_all(applications, SIGSTOP);
    if (publishing) shared_.bell.ring();
    std::this_thread::sleep_until(until);
    signal_all(applications, SIGCONT);
  }

  std::array<Plan, kPoints> plans_ = kIdle;
  std::array<DrawnStall, kPoints> stalls_{};
  std::array<int, kPoints> spared_{};
  std::optional<Burst> burst_;
  InjectorContext& context_;
  GuestSharedState& shared_;
  FaultDraws draws_;
  Traffic traffic_;
  FollowedRegion ring_;
};

}  // namespace

std::unique_ptr<platform::FaultPoints> make_agent_injector(InjectorContext& context, std::size_t guest,
                                                           GuestSharedState& shared) {
  return std::make_unique<AgentInjector>(context, guest, shared);
}

}  // namespace cotime::sim
