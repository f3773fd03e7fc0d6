#include "daemon/serve/server.h"

#include <x86intrin.h>

#include "protocol/ptp/responder.h"

namespace cotime::host {
namespace {

using platform::Point;
using platform::Queue;
using platform::QueuedMessage;

constexpr int kPassesPerWork = 16;

// One poll of a crowded ring takes as long as a hundred passes over a lane.
constexpr int kPassesOverLanesAlone = 256;

// A flood makes each pass slow, and must not put off the next sweep of the lanes.
constexpr std::size_t kMostTakenPerWork = 32;

// A sweep delays the stamp of whatever arrives meanwhile, so most passes have none.
constexpr std::size_t kSweptWhenIdle = 64;
constexpr std::size_t kSweptInBurst = 16;

// The ring counts as crowded for this long after a message that was not a guest's fair request.
constexpr Nanos kCrowdedFor{20'000};

// More reads of the reference than fit in a stream. It ends one if the reference stands still.
constexpr int kMostInStream = 100;

// Before validation, so only a hint. The first word is the nonce.
bool looks_like_request(const EventSnapshot& snapshot) {
  return ptp::type_in(static_cast<std::uint8_t>(snapshot.words[1])) == ptp::MessageType::kDelayReq;
}

}  // namespace

void Server::adopt(const PortTable& port_table) {
  ring_.attach(port_table.ring->as<transport::RingRegion>());
  ports_.adopt(port_table);
}

DaemonReport Server::report() const {
  DaemonReport report = counts_;
  report.overflows = ring_.overflows();
  return report;
}

// Other traffic paces itself by the backlog, which may be that of another responder.
void Server::begin_sweep() {
  swept_ = 0;
  ring_.publish_backlog();
}

bool Server::idle(HostTime now) const {
  return swept_ >= ports_.expected() && std::chrono::abs(now - last_reply_) > kBurstGap && !holds_request();
}

void Server::work(HostTime now) {
  now_ = now;
  ports_.release_idle(now);
  if (awaited_ != nullptr && std::chrono::abs(now - awaited_->last_request) > kBurstGap / 2)
    awaited_ = nullptr;
  const std::size_t lanes = ports_.watched().empty() ? kSweptWhenIdle : kSweptInBurst;
  ports_.sweep(lanes, now);
  swept_ += lanes;

  // Each poll of a crowded ring waits for cache misses. A burst on a lane goes first, so that no neighbour
  // can delay it.
  const bool lanes_first = !ports_.watched().empty() && std::chrono::abs(now - last_crowded_) < kCrowdedFor;
  std::size_t taken = 0;
  const auto take = [this](const EventSnapshot& snapshot) { take_from_ring(snapshot); };
  const int passes = lanes_first ? kPassesOverLanesAlone : kPassesPerWork;
  for (int pass = 0; pass < passes && (lanes_first || taken < kMostTakenPerWork); ++pass) {
    if (pass == 0 || !lanes_first) {
      taken += ring_.poll(take);
      serve_ring();
    }
    for (Port* port : ports_.watched()) {
      if ((awaited_ == nullptr || awaited_ == port) && port->lane_changed()) serve_lane(*port);
    }
    serve_released();
  }
}

HostTime Server::stamp_arrival(Path path) {
  faults_.at(Point::kBeforeArrivalStamp, path);
  const HostTime stamp = reference_.now();
  faults_.at(Point::kAfterArrivalStamp, path);
  return stamp;
}

// Rubbish and floods are dropped here, so that they take no room in the queue.
void Server::take_from_ring(const EventSnapshot& snapshot) {
  if (looks_like_request(snapshot)) {
    if (const auto request = admit(snapshot, stamp_arrival(Path::kRing), nullptr)) {
      return ring_.push(*request);
    }
  } else if (snapshot.value()) {
    ring_.push({.port = RingWatcher::kTrafficPort});
  } else {
    ++counts_.rejected;
  }
  last_crowded_ = now_;
}

// In order, for as long as the device behind the ring is free, but never for long between two polls.
void Server::serve_ring() {
  constexpr int kMostBetweenPolls = 8;
  bool shrank = false;
  for (int served = 0; served < kMostBetweenPolls && !ring_.empty() && !faults_.ring_occupied(); ++served) {
    const QueuedMessage queued = ring_.pop();
    shrank = true;
    if (queued.port != RingWatcher::kTrafficPort) {
      serve(queued);
      break;
    }
    ++counts_.traffic;
    faults_.at(Point::kTrafficServed);
  }
  if (shrank) ring_.publish_backlog();
}

// Two guests in a burst fall into step, so that each request comes while the other's is being served, and
// that wait is hidden delay. So twice in each burst, once its caches are warm, a guest has the lanes to
// itself.
void Server::serve_lane(Port& port) {
  const EventSnapshot snapshot = port.region->lane.load();
  port.last_request = stamp_arrival(Path::kLane);
  port.taken->lane.store(snapshot.checksum, std::memory_order_relaxed);
  ++port.requests_in_burst;
  awaited_ = port.requests_in_burst == 2 || port.requests_in_burst == 3 ? &port : nullptr;
  if (const auto request = admit(snapshot, port.last_request, &port)) serve(*request);
}

// `lane_owner` is null for the ring, where a request is charged to the guest that it names.
std::optional<QueuedMessage> Server::admit(const EventSnapshot& snapshot, HostTime entered,
                                           Port* lane_owner) {
  const Path path = lane_owner != nullptr ? Path::kLane : Path::kRing;
  const auto event = snapshot.value();
  const auto request = event ? ptp::decode(event->bytes) : std::nullopt;
  Port* const named = request ? ports_.find(request->source.port) : nullptr;
  Port* const sender = lane_owner != nullptr ? lane_owner : named;

  const bool allowed = sender != nullptr && !sender->taken->rate_limit[path].spent(now_);
  if (allowed) sender->taken->rate_limit[path].spend(now_);
  if (!allowed || named != sender || !event || !request || request->type != ptp::MessageType::kDelayReq ||
      request->source.clock != sender->guest_id || (path == Path::kRing && !pay_for_ring(*sender))) {
    ++counts_.rejected;
    return std::nullopt;
  }
  sender->taken->heard.store(now_, std::memory_order_relaxed);
  return QueuedMessage{event->widened(), entered, sender->number, path};
}

// The booking comes second, so that a quiet ring costs no poll of it.
bool Server::pay_for_ring(Port& named) {
  if (unbooked_on_ring_.spent(now_))
    return named.ring_credit.spend(named.region->next_round_ns.load(std::memory_order_relaxed));
  unbooked_on_ring_.spend(now_);
  return true;
}

void Server::serve(const QueuedMessage& request) {
  if (!faults_.divert(Queue::kToHost, request)) answer(request);
}

void Server::serve_released() {
  if (faults_.release(Queue::kToHost, released_)) answer(released_);
  if (faults_.release(Queue::kToGuest, released_)) deliver(released_);
}

void Server::answer(const QueuedMessage& request) {
  const auto delay_req = ptp::decode(request.packet.bytes);
  const Port* const port = ports_.find(request.port);
  if (!delay_req || port == nullptr) return;
  // The alarm that took this guest's time away may be that of a daemon with other notes.
  const bool is_standby = responder_ >= kResponders;
  if (is_standby && port->region->host_status.host_time_ns == 0) return;
  const bool streamed = delay_req->streamed && request.path == Path::kLane;
  const auto sample =
      streamed ? quickest_sample(request, *port) : ptp::ArrivalSample<HostTime>{request.entered};

  faults_.at(Point::kBeforeServeStamp, request.path, request.port);
  const HostTime served = reference_.now();  // Both t4 and t1.
  faults_.at(Point::kAfterServeStamp, request.path, request.port);
  if (ns(request.entered) < 0 || sample.at < request.entered || served < sample.at) return;

  const auto reply = [&](const ptp::Message& message) {
    send({ptp::encode(message, request.packet.nonce), served, request.port, request.path});
  };
  ++counts_.requests[request.path];
  reply(sample.correction > Nanos::zero()
            ? ptp::delay_resp_for(*delay_req, reference_.timescale(), sample)
            : ptp::delay_resp_for(*delay_req, reference_.timescale(), request.entered, served));
  reply(ptp::sync_for({reference_.timescale(), request.port}, 0, served, streamed));
}

ptp::ArrivalSample<HostTime> Server::quickest_sample(const QueuedMessage& request, const Port& port) {
  faults_.streaming();
  const std::uint64_t checksum = transport::snapshot_of(request.packet).checksum;
  ptp::ArrivalSample<HostTime> quickest{request.entered};
  const HostTime until = reference_.now() + ptp::kPollingSpan;
  for (int polls = 0; polls < kMostInStream; ++polls) {
    const std::optional<Nanos> correction = port.region->to_host.read(checksum);
    faults_.at(Point::kBeforeArrivalStamp, Path::kLane, port.number);
    const HostTime stamp = reference_.now();
    if (correction) quickest.keep_quicker({stamp, *correction});
    if (!correction || stamp > until) break;
  }
  return quickest;
}

void Server::send(const QueuedMessage& reply) {
  if (!faults_.divert(Queue::kToGuest, reply)) deliver(reply);
}

void Server::deliver(const QueuedMessage& reply) {
  Port* const port = ports_.find(reply.port);
  if (port == nullptr) return;
  transport::Replies& replies = port->region->replies[reply.path];
  switch (ptp::type_in(reply.packet.bytes[0])) {
    case ptp::MessageType::kSync:
      return deliver_sync(reply, *port);
    case ptp::MessageType::kFollowUp:
      return replies.follow_up.write(reply.packet);
    default:
      return replies.delay_resp.write(reply.packet);
  }
}

void Server::deliver_sync(const QueuedMessage& queued, Port& port) {
  // Two responders may answer one request, and one may be the standby's. Their ids differ, so neither's
  // Follow_Up fits the other's Sync.
  const auto id = static_cast<std::uint16_t>(++port.sync_id * 2 * kResponders + responder_);
  const bool streamed = ptp::decode(queued.packet.bytes).value_or(ptp::Message{}).streamed;
  const ptp::Message sync =
      ptp::sync_for({reference_.timescale(), port.number}, id, queued.entered, streamed);
  const EventSnapshot snapshot = transport::snapshot_of(ptp::encode(sync, queued.packet.nonce));
  transport::EventFrame& frame = port.region->sync[queued.path];
  if (streamed) port.region->to_guest.write(snapshot.checksum, {});

  faults_.at(Point::kBeforeDepartureStamp, queued.path, port.number);
  // Stores leave in order. Draining the earlier ones now makes their wait residence, not hidden delay.
  _mm_mfence();
  transport::take_line_if_hurried(frame, queued.packet.nonce);
  const HostTime left = reference_.now();
  faults_.at(Point::kAfterDepartureStamp, queued.path, port.number);
  frame.store(snapshot);
  faults_.at(Point::kAfterSyncCommit, queued.path, port.number);
  if (streamed) stream_sync(port, snapshot.checksum, left);

  last_reply_ = left;
  // No guest may build a bound after an alarm. Nor may it see a step first, and blame its own oscillator.
  const ReferenceStanding::Word standing = watch_ != nullptr ? watch_->check() : standing_.load();
  if (left < sync.timestamp || !standing.fine()) return;
  send({ptp::encode(ptp::follow_up_for(sync, left), queued.packet.nonce), left, port.number, queued.path});
}

// The Follow_Up comes after the last of these stamps, so it vouches for them too, and ends the guest's polls.
void Server::stream_sync(const Port& port, std::uint64_t checksum, HostTime left) {
  for (int stamps = 0; stamps < kMostInStream; ++stamps) {
    const Nanos correction = reference_.now() - left;
    faults_.at(Point::kAfterDepartureStamp, Path::kLane, port.number);
    if (!port.region->to_guest.write(checksum, correction) || correction > ptp::kStreamingSpan) break;
  }
}

}  // namespace cotime::host
