// Queue delays, lost and repeated messages, stalls and the ring's device, in the daemon.
//
// A delayed message is set aside while the daemon serves others. Everything is drawn in divert(), whose
// time the daemon counts as residence; the points around its stamps cost one comparison.
#include <algorithm>
#include <charconv>
#include <thread>
#include <utility>

#include "sim/injector/injector_context.h"
#include "sim/injector/simulated_system_clock.h"
#include "sim/injector/traffic.h"
#include "sim/scenario/fault_draws.h"

namespace cotime::sim {
namespace {

using platform::Point;
using platform::Queue;
using platform::QueuedMessage;

// Long enough for the rest of an exchange, and often the next one, to overtake.
constexpr Range kReorderNs{1'000, 50'000};

// Messages that were set aside, soonest first. It does not allocate once constructed.
class DelayQueue {
 public:
  DelayQueue() { held_.reserve(kCapacity); }

  // A message is lost if there is no room.
  void hold(std::uint64_t until_ticks, const QueuedMessage& queued) {
    if (held_.size() == kCapacity) return;
    held_.push_back({until_ticks, queued});
    std::ranges::push_heap(held_, std::greater{}, &Held::until_ticks);
  }

  [[nodiscard]] bool empty() const { return held_.empty(); }

  bool release(QueuedMessage& queued) {
    if (held_.empty() || __rdtsc() < held_.front().until_ticks) return false;
    std::ranges::pop_heap(held_, std::greater{}, &Held::until_ticks);
    queued = held_.back().queued;
    held_.pop_back();
    return true;
  }

 private:
  static constexpr std::size_t kCapacity = 1 << 16;

  struct Held {
    std::uint64_t until_ticks;
    QueuedMessage queued;
  };

  std::vector<Held> held_;
};

// What the responders' injectors have in common.
struct WholeDaemon {
  std::array<std::atomic<std::size_t>, UINT16_MAX + 1> guest_at_port{};  // Its number plus one.
  std::atomic<Nanos> frozen_until;  // A stall stops the other responders too, at their next message.
  std::atomic<Nanos> trim;
};

// For one responder. Two seldom serve at once, and then a hit may go uncounted.
class DaemonInjector final : public platform::FaultPoints {
 public:
  DaemonInjector(InjectorContext& context, std::shared_ptr<WholeDaemon> daemon)
      : context_(context),
        daemon_(std::move(daemon)),
        shared_(context.shared),
        service_ticks_(shared_.ticks_in(kServiceTime)),
        random_(shared_.seed, {kMachineStream, shared_.next_stream()}) {
    if (has_system_clock(context.scenario)) system_clock_.emplace(context.scenario, shared_);
    draws_.reserve(context.scenario.guests.size());
    for (std::size_t guest = 0; guest < context.scenario.guests.size(); ++guest)
      draws_.emplace_back(context.scenario, guest, shared_.next_stream(), shared_.daemon_hits);
  }

  void at(Point point, Path /*path*/, std::uint16_t /*port*/) override {
    if (point == Point::kTrafficServed) {
      // The daemon looks at the device only between its scans. A device that fell idle in between makes up
      // for that, so the mean stays one service time.
      occupied_until_ =
          std::max<std::uint64_t>(occupied_until_, __rdtsc() - 2 * service_ticks_) + service_ticks_;
    } else if (point == stall_point_ && spared_-- <= 0) [[unlikely]] {
      stall_point_ = kNoPoint;
      daemon_->frozen_until = shared_.now() + stall_.length;
      std::this_thread::sleep_for(std::exchange(stall_, {}).length);
    }
  }

  void streaming() override {
    if (stall_point_ == Point::kBeforeArrivalStamp || stall_point_ == Point::kAfterDepartureStamp)
      spared_ = stall_.spared_stamps();
  }

  FaultPoints& for_another_thread() override {
    return *others_.emplace_back(std::make_unique<DaemonInjector>(context_, daemon_));
  }

  bool ring_occupied() override { return __rdtsc() < occupied_until_; }

  const platform::SystemClock& system_clock() override {
    return system_clock_ ? *system_clock_ : FaultPoints::system_clock();
  }

  void assigned(std::uint16_t port, const std::string& name) override {
    std::size_t guest = draws_.size();
    std::from_chars(name.data(), name.data() + name.size(), guest);
    daemon_->guest_at_port[port] = guest < draws_.size() ? guest + 1 : 0;
  }

  bool divert(Queue queue, const QueuedMessage& queued) override {
    const std::size_t guest = daemon_->guest_at_port[queued.port];
    if (guest == 0) return false;
    FaultDraws* const draws = &draws_[guest - 1];
    const Nanos now = queued.entered - shared_.start;
    if (const Nanos thaw = daemon_->frozen_until; now < thaw)
      std::this_thread::sleep_for(thaw - shared_.now());
    const std::uint64_t offered = __rdtsc();
    if (queue == Queue::kToHost) draw_stall(*draws, now);
    if (queue == Queue::kToHost && queued.path == Path::kRing) trim_traffic(draws->ring_backlog(now), queued);

    const Fate fate = draws->fate(now);
    if (fate.lost) return true;
    const auto direction = queue == Queue::kToHost ? Direction::kToHost : Direction::kToGuest;
    Nanos delay = draws->delay(now, direction, Where::kQueue, queued.path);
    if (fate.reordered) delay += reordering();
    if (fate.duplicated) delayed(queue).hold(offered + shared_.ticks_in(delay + reordering()), queued);
    if (delay == Nanos::zero()) return false;
    delayed(queue).hold(offered + shared_.ticks_in(delay), queued);
    return true;
  }

  bool release(Queue queue, QueuedMessage& queued) override { return delayed(queue).release(queued); }
  bool holds_message() override { return !std::ranges::all_of(delayed_, &DelayQueue::empty); }

 private:
  static constexpr Point kNoPoint = Point::kRoundBegin;  // The daemon never passes it.

  DelayQueue& delayed(Queue queue) { return delayed_[static_cast<std::size_t>(queue)]; }

  Nanos reordering() { return Nanos{static_cast<std::int64_t>(random_.within(kReorderNs))}; }

  void trim_traffic(Nanos wanted, const QueuedMessage& request) {
    if (wanted == Nanos::zero()) return;
    const Nanos trim = trimmed(daemon_->trim, wanted, true_now() - request.entered);
    daemon_->trim.store(trim, std::memory_order_relaxed);
    // Each store costs the senders a cache miss.
    if (std::chrono::abs(trim - told_trim_) < kServiceTime / 4) return;
    told_trim_ = trim;
    shared_.traffic_trim.store(trim, std::memory_order_relaxed);
  }

  // The two points of arrival are already past, so a stall there strikes the next request.
  void draw_stall(FaultDraws& draws, Nanos now) {
    if (const auto stall = draws.stall_in_host(now)) {
      stall_point_ = point_between(Point::kBeforeArrivalStamp, Point::kAfterSyncCommit, stall->place);
      stall_ = {stall->scope, stall_.length + stall->length, stall->place};
    }
  }

  Point stall_point_ = kNoPoint;
  DrawnStall stall_;
  int spared_ = 0;
  std::uint64_t occupied_until_ = 0;
  Nanos told_trim_{};
  InjectorContext& context_;
  std::shared_ptr<WholeDaemon> daemon_;
  SharedState& shared_;
  std::uint64_t service_ticks_;
  Random random_;
  std::optional<SimulatedSystemClock> system_clock_;
  std::array<DelayQueue, 2> delayed_;
  std::vector<FaultDraws> draws_;
  std::vector<std::unique_ptr<DaemonInjector>> others_;
};

}  // namespace

std::unique_ptr<platform::FaultPoints> make_daemon_injector(InjectorContext& context) {
  return std::make_unique<DaemonInjector>(context, std::make_shared<WholeDaemon>());
}

}  // namespace cotime::sim
