#include "sim/virtual/wire.h"

#include <algorithm>

#include "protocol/ptp/responder.h"
#include "protocol/transport/stream.h"

namespace cotime::sim {
namespace {

using namespace std::chrono_literals;

// The machine at rest: a cache line takes a floor and an exponential extra to cross between cores.
constexpr Nanos kLeastCrossing = 270ns;
constexpr double kCrossingJitterNs = 40;
constexpr double kColdJitterNs = 400;
// A hurried sender often owns the line already, in each direction by itself.
constexpr Nanos kLeastOwnedCrossing = 100ns;
constexpr double kOwnedShare = 0.6;
// A sender that streams always owns it, and writes a stamp this often. The receiver has time for a few polls.
constexpr Nanos kRefresh = 30ns;
constexpr int kPolls = 2;
constexpr Nanos kBetweenPolls = ptp::kPollingSpan / kPolls;
constexpr Nanos kWork = 60ns;  // To handle one message.
// While it serves a backlog, the daemon looks at the ring only this often.
constexpr double kLookAheadNs = 250;
constexpr Nanos kFloodBacklog = 20us;
constexpr double kScribbledShare = 0.9;
// A second copy, or a reordered message, is held for up to this long: long enough to meet a later exchange.
constexpr double kMostHeldNs = 10'000;
// A region holds few replies, so a backlog of them is overwritten.
constexpr std::size_t kMostInFlight = 12;

enum AgentPoint : std::uint8_t {
  kBeforeSendStamp,
  kAfterSendStamp,
  kAfterCommit,
  kBeforeReceiveStamp,
  kAfterReceiveStamp,
  kPublishing,
  kAgentPoints
};
enum HostPoint : std::uint8_t {
  kBeforeArrivalStamp,
  kAfterArrivalStamp,
  kAfterServeStamp,
  kAfterDepartureStamp,
  kAfterSyncCommit,
  kHostPoints
};

Nanos whole(double count) { return Nanos{static_cast<std::int64_t>(count)}; }

}  // namespace

Wire::Wire(const Scenario& scenario, std::size_t guest, Machine& machine, Daemon& daemon,
           std::span<std::uint64_t> hits)
    : machine_(machine),
      daemon_(daemon),
      draws_(scenario, guest, 0, hits),
      random_(scenario.seed, {kMachineStream, guest, 1}),
      association_{{guest + 1, static_cast<std::uint16_t>(guest)}, kVirtualTimescale} {}

Wire::Carried Wire::exchange(const rounds::Attempt& attempt, bool cold) {
  path_ = attempt.path;
  cold_ = cold;
  hurried_ = attempt.hurried;
  streamed_ = attempt.streamed;
  ptp::Exchange exchange(association_, path_, ++sequence_id_, random_(), streamed_);
  const Packet request = exchange.request();
  const Freeze& freeze = agent_freeze_ = {draws_.stall_in_guest(machine_.now()), kAgentPoints, streamed_};

  machine_.run_for(kWork + freeze.at(kBeforeSendStamp));
  exchange.sent_at(t3_ = machine_.counter());
  stream_ends_ = machine_.now() + transport::Stream::kLongest;
  hidden_to_host_ = draws_.delay(machine_.now(), Direction::kToHost, Where::kHidden, path_);
  machine_.run_for(freeze.at(kAfterSendStamp, 0) + hidden_to_host_);
  const Nanos committed = machine_.now();
  machine_.run_for(freeze.at(kAfterCommit));

  const Nanos sent = machine_.now();
  carry(request, committed);
  const Nanos late_residence = collect(exchange, request.nonce, sent + attempt.patience);
  Carried outcome{{}, late_residence, machine_.now() - sent, freeze.at(kPublishing)};
  if (exchange.complete()) outcome.sample.emplace(exchange.sample()).hurried = hurried_;
  return outcome;
}

Nanos Wire::crossing() {
  const Nanos least = hurried_ && random_.chance(kOwnedShare) ? kLeastOwnedCrossing : kLeastCrossing;
  return least + whole(random_.exponential(cold_ ? kColdJitterNs : kCrossingJitterNs));
}

// How old the newest stamp of a stream is when a poll returns. A sender that is delayed writes fewer.
Nanos Wire::age_at_poll(Nanos senders_delay) {
  return kLeastOwnedCrossing + senders_delay + whole(random_.fraction() * real(kRefresh + senders_delay));
}

// Calls `deliver` with the time at which each copy, if any, leaves one of the daemon's queues.
template <class Deliver>
void Wire::through_queue(Nanos entered, Direction direction, Deliver deliver) {
  const Nanos now = machine_.now();
  const Fate fate = draws_.fate(now);
  if (fate.lost) return;
  const Nanos due = entered + kWork + draws_.delay(now, direction, Where::kQueue, path_);
  const auto held = [&] { return whole(random_.fraction() * kMostHeldNs); };
  deliver(fate.reordered ? due + held() : due);
  if (fate.duplicated) deliver(due + held());
}

void Wire::carry(const Packet& request, Nanos now) {
  Nanos arrives = now + crossing();
  Nanos backlog{};
  if (path_ == Path::kRing) {
    if (daemon_.outages().ring_scribbled(now) && random_.chance(kScribbledShare)) return;
    backlog = draws_.ring_backlog(now) + (daemon_.outages().ring_flooded(now) ? kFloodBacklog : 0ns);
    const Nanos unseen = backlog > 0ns ? std::min(backlog, whole(random_.fraction() * kLookAheadNs)) : 0ns;
    arrives += unseen;
    backlog -= unseen;
  }
  const auto seen = daemon_.sees(now, arrives);
  if (!seen) return;
  const Freeze freeze(draws_.stall_in_host(now), kHostPoints, streamed_);
  const Nanos entered = *seen + freeze.at(kBeforeArrivalStamp, 0);
  through_queue(entered + backlog + freeze.at(kAfterArrivalStamp), Direction::kToHost,
                [&](Nanos served) { answer(request, entered, served, freeze); });
}

void Wire::answer(const Packet& request, Nanos entered, Nanos served, const Freeze& freeze) {
  const auto delay_req = ptp::decode(request.bytes);
  if (!delay_req) return;
  const auto send = [&](Nanos from, const ptp::Message& message) {
    through_queue(from, Direction::kToGuest, [&](Nanos left) { post(left, message, request.nonce); });
  };
  const ptp::ArrivalSample<HostTime> sample = poll_request(entered, served, freeze);
  const HostTime stamp = kVirtualStart + served;
  const Nanos queued = served + freeze.at(kAfterServeStamp);
  send(queued, sample.correction > 0ns
                   ? ptp::delay_resp_for(*delay_req, kVirtualTimescale, sample)
                   : ptp::delay_resp_for(*delay_req, kVirtualTimescale, kVirtualStart + entered, stamp));
  through_queue(queued, Direction::kToGuest, [&](Nanos left) {
    const ptp::Message sync =
        ptp::sync_for({kVirtualTimescale, association_.guest.port}, ++sync_id_, stamp, streamed_);
    const Nanos committed = left + freeze.at(kAfterDepartureStamp, 0);
    const Nanos stall = freeze.at(kAfterDepartureStamp) + freeze.at(kAfterSyncCommit);
    const Nanos stream = streamed_ && stall == 0ns ? ptp::kStreamingSpan : 0ns;
    post(committed, sync, request.nonce).refreshed = {left, left + stream};
    send(left + stall + stream, ptp::follow_up_for(sync, kVirtualStart + left));
  });
}

// The guest runs on to each stamp that a poll finds. If it is held up, the poll finds an older one, which is
// no better than those before. `time` is the daemon's, and moves past its polls.
ptp::ArrivalSample<HostTime> Wire::poll_request(Nanos entered, Nanos& time, const Freeze& freeze) {
  ptp::ArrivalSample<HostTime> quickest{kVirtualStart + entered};
  for (int poll = 1; streamed_ && poll <= kPolls; ++poll) {
    const Nanos polled = time + kBetweenPolls;
    time = polled + freeze.at(kBeforeArrivalStamp, poll);
    const Nanos stamped = polled - age_at_poll(hidden_to_host_);
    if (stamped > stream_ends_) continue;
    machine_.run_until(stamped);
    const Nanos correction = machine_.counter() - t3_;
    machine_.run_for(agent_freeze_.at(kAfterSendStamp, poll));
    if (machine_.now() == stamped) quickest.keep_quicker({kVirtualStart + time, correction});
  }
  return quickest;
}

Wire::Reply& Wire::post(Nanos left, const ptp::Message& message, std::uint64_t nonce) {
  std::vector<Reply>& replies = in_flight_[path_];
  if (replies.size() == kMostInFlight) replies.erase(replies.begin());
  daemon_.replies(left);
  const bool is_sync = message.type == ptp::MessageType::kSync;
  return replies.emplace_back(left + (is_sync ? crossing() : kLeastCrossing), message, nonce);
}

// Returns the residence in the replies to earlier exchanges.
Nanos Wire::collect(ptp::Exchange& exchange, std::uint64_t nonce, Nanos deadline) {
  std::vector<Reply>& replies = in_flight_[path_];
  Nanos late_residence{};
  while (!exchange.complete()) {
    const auto reply = std::ranges::min_element(replies, {}, &Reply::visible);
    machine_.run_until(reply == replies.end() ? deadline : std::min(reply->visible, deadline));
    if (reply == replies.end() || reply->visible > machine_.now()) break;
    RawTime seen{};
    Nanos hidden{};
    if (reply->is_sync && reply->packet.nonce == nonce) {
      hidden = draws_.delay(machine_.now(), Direction::kToGuest, Where::kHidden, path_);
      machine_.run_for(agent_freeze_.at(kBeforeReceiveStamp, 0) + hidden);
      seen = machine_.counter();
      machine_.run_for(agent_freeze_.at(kAfterReceiveStamp));
    }
    const std::optional<ptp::Discard> refusal = exchange.accept(reply->packet, seen);
    if (!refusal && reply->is_sync && streamed_) poll_sync(exchange, reply->refreshed, hidden);
    if (refusal == ptp::Discard::kStale)
      late_residence += ptp::decode(reply->packet.bytes).value_or(ptp::Message{}).correction.floor();
    *reply = replies.back();
    replies.pop_back();
  }
  return late_residence;
}

void Wire::poll_sync(ptp::Exchange& exchange, const Span& refreshed, Nanos hidden) {
  for (int poll = 1; poll <= kPolls; ++poll) {
    if (machine_.now() < refreshed.until) machine_.run_for(kBetweenPolls + hidden);
    const Nanos stamped =
        std::clamp(machine_.now() - hidden - age_at_poll(0ns), refreshed.at, refreshed.until);
    machine_.run_for(agent_freeze_.at(kBeforeReceiveStamp, poll));
    exchange.saw_sync_again({machine_.counter(), stamped - refreshed.at});
  }
}

}  // namespace cotime::sim
