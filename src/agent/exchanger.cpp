#include "agent/exchanger.h"

#include <cpuid.h>

namespace cotime::guest {
namespace {

using platform::Point;

// Polls between two reads of the counter. A read in the way of the Sync would be hidden delay.
constexpr int kPollsPerCheck = 2048;

std::uint64_t& count_of(ptp::DiscardCounts& counts, ptp::Discard reason) {
  return counts[static_cast<std::size_t>(reason)];
}

Nanos residence_in(const transport::Replies& replies) {
  Nanos residence{};
  for (const transport::GeneralFrame* frame : {&replies.delay_resp, &replies.follow_up}) {
    const auto packet = frame->read();
    if (const auto reply = packet ? ptp::decode(packet->bytes) : std::nullopt)
      residence += reply->correction.floor();
  }
  return residence;
}

bool under_qemus_emulator() {
  std::array<unsigned, 4> leaf{};
  __cpuid(0x4000'0000, leaf[0], leaf[1], leaf[2], leaf[3]);
  return std::memcmp(&leaf[1], "TCGTCGTCGTCG", 12) == 0;
}

}  // namespace

Exchanger::Exchanger(const platform::Counter& counter, platform::FaultPoints& faults,
                     ptp::DiscardCounts& discards)
    : counter_(counter), faults_(faults), discards_(discards), emulated_(under_qemus_emulator()) {}

rounds::Exchanged Exchanger::run(const Link& link, const ptp::Association& association,
                                 const rounds::Attempt& attempt, std::uint64_t nonce,
                                 ExchangeRecord& record) {
  const Path path = attempt.path;
  const transport::Replies& replies = link.region().replies[path];
  const transport::EventFrame& sync = link.region().sync[path];
  const std::uint64_t stale_before = count_of(discards_, ptp::Discard::kStale);
  Seen& seen = seen_[path];
  pauses_ = emulated_ && attempt.hurried;
  nonce = attempt.hurried ? nonce | transport::kHurriedBit : nonce & ~transport::kHurriedBit;
  ptp::Exchange exchange(association, path, ++sequence_id_, nonce, attempt.streamed);
  record.delay_req = exchange.request();
  const auto request = transport::snapshot_of(record.delay_req);

  // Counts a reply that came too late for the last exchange, and has the line in the cache before the next.
  take_sync(sync, path, exchange, record);

  faults_.at(Point::kExchangeBegin, path);
  if (attempt.streamed) {
    faults_.streaming();
    link.region().to_host.write(request.checksum, {});
  }
  const RawTime t3 = send(link, path, request);
  exchange.sent_at(t3);
  const RawTime sent = counter_.now();
  if (attempt.streamed) stream_request(link.region(), request.checksum, t3, exchange, record);

  // The last poll comes after the time is up, so that the guest's own stall does not count as a loss.
  Nanos newest{};
  for (bool last = false; !exchange.complete();) {
    for (int poll = 0; poll < kPollsPerCheck && !exchange.has_sync(); ++poll)
      take_sync(sync, path, exchange, record);
    for (int poll = 0; poll < kPollsPerCheck && exchange.has_sync() && !exchange.complete(); ++poll) {
      if (attempt.streamed) take_refreshed_sync(link.region().to_guest, newest, exchange);
      take_general(replies.delay_resp, seen.delay_resp, exchange, record.delay_resp);
      take_general(replies.follow_up, seen.follow_up, exchange, record.follow_up);
    }
    if (last) break;
    last = std::chrono::abs(counter_.now() - sent) > attempt.patience;
  }
  faults_.at(Point::kExchangeEnd, path);

  rounds::Exchanged result{.took = counter_.now() - sent};
  if (exchange.complete()) {
    record.sample = exchange.sample();
    record.sample.hurried = attempt.hurried;
    ptp::set_correction(record.delay_req, ptp::Correction::of(exchange.request_correction()));
    ptp::set_correction(record.sync, ptp::Correction::of(exchange.sync_correction()));
    faults_.exchanged(record.sample);
    result.sample = &record.sample;
  } else {
    ++count_of(discards_, ptp::Discard::kTimeout);
  }
  if (count_of(discards_, ptp::Discard::kStale) != stale_before)
    result.late_residence = residence_in(replies);
  return result;
}

// Stamp, then commit. The nonce is written only after the stamp, so a neighbour who copies it cannot make
// the request arrive before it was sent.
RawTime Exchanger::send(const Link& link, Path path,
                        const transport::Snapshot<transport::EventPacket>& request) {
  transport::EventFrame& frame =
      path == Path::kRing ? link.ring().slot(link.ring().claim()) : link.region().lane;
  faults_.at(Point::kBeforeSendStamp, path);
  _mm_mfence();  // Earlier stores would hold this one up.
  transport::take_line_if_hurried(frame, request.words[0]);
  const RawTime t3 = counter_.now();
  faults_.at(Point::kAfterSendStamp, path);
  frame.store(request);
  faults_.at(Point::kAfterCommit, path);
  return t3;
}

// Until the Sync shows that the host has looked. A send stamp that is taken early is still sound, so these
// need no fence.
void Exchanger::stream_request(transport::GuestRegion& region, std::uint64_t checksum, RawTime t3,
                               ptp::Exchange& exchange, ExchangeRecord& record) {
  for (int stamps = 0; stamps < kPollsPerCheck && !exchange.has_sync(); ++stamps) {
    const Nanos correction = counter_.now_unordered() - t3;
    faults_.at(Point::kAfterSendStamp, Path::kLane);
    if (!region.to_host.write(checksum, correction)) break;
    take_sync(region.sync.lane, Path::kLane, exchange, record);
  }
}

// The emulator drops the counter's fence, so the stamp could be taken while the poll still misses the cache.
// A plain message was sent even before that, but a hurried one may not have been. PAUSE holds the stamp back.
inline RawTime Exchanger::stamp_arrival(Path path) {
  faults_.at(Point::kBeforeReceiveStamp, path);
  if (pauses_) _mm_pause();
  return counter_.now();
}

// Requires the Sync. No other is looked at after it, so the checksum that was last seen is its own.
void Exchanger::take_refreshed_sync(const transport::Stream& stream, Nanos& newest, ptp::Exchange& exchange) {
  const Nanos correction = stream.read(seen_.lane.sync).value_or(newest);
  if (correction == newest) return;
  exchange.saw_sync_again({stamp_arrival(Path::kLane), correction});
  newest = correction;
}

// The checksum alone shows that the Sync has been sent, so the stamp does not wait for the rest. That must
// then match this very checksum.
inline void Exchanger::take_sync(const transport::EventFrame& frame, Path path, ptp::Exchange& exchange,
                                 ExchangeRecord& record) {
  const transport::Front front = frame.front();
  if (front.checksum == seen_[path].sync) return;
  RawTime t2{};
  if (front.first_word == record.delay_req.nonce) {
    t2 = stamp_arrival(path);
    faults_.at(Point::kAfterReceiveStamp, path);
  }
  seen_[path].sync = front.checksum;
  if (const auto event = frame.load_behind(front).value()) {
    offer(exchange, event->widened(), t2, record.sync);
  } else {
    ++count_of(discards_, ptp::Discard::kMalformed);
  }
}

void Exchanger::take_general(const transport::GeneralFrame& frame, std::uint64_t& seen,
                             ptp::Exchange& exchange, Packet& kept) {
  const transport::Front front = frame.front();
  if (front.checksum == seen) return;
  seen = front.checksum;
  const auto reply = frame.load_behind(front).value();
  // Only take_sync() has a receive stamp to give.
  if (reply && ptp::type_in(reply->bytes[0]) != ptp::MessageType::kSync) {
    offer(exchange, *reply, {}, kept);
  } else {
    ++count_of(discards_, ptp::Discard::kMalformed);
  }
}

void Exchanger::offer(ptp::Exchange& exchange, const Packet& reply, RawTime seen, Packet& kept) {
  if (const auto refusal = exchange.accept(reply, seen)) {
    ++count_of(discards_, *refusal);
  } else {
    kept = reply;
  }
}

}  // namespace cotime::guest
