#include "protocol/ptp/exchange.h"

namespace cotime::ptp {
namespace {

// A replayed request draws a second Sync with the same nonce, whose later stamps must not be joined to the
// first one's arrival. The sequence id tells them apart until it wraps, and t1 after that.
bool paired(const Message& sync, const Message& follow_up) {
  return sync.sequence_id == follow_up.sequence_id && sync.timestamp == follow_up.timestamp;
}

}  // namespace

Exchange::Exchange(const Association& association, Path path, std::uint16_t sequence_id, std::uint64_t nonce,
                   bool streamed)
    : association_(association),
      sequence_id_(sequence_id),
      nonce_(nonce),
      streamed_(streamed),
      sample_{.path = path} {}

Packet Exchange::request() const {
  return encode({.type = MessageType::kDelayReq,
                 .source = association_.guest,
                 .sequence_id = sequence_id_,
                 .streamed = streamed_},
                nonce_);
}

std::optional<Discard> Exchange::accept(const Packet& reply, RawTime seen) {
  const auto message = decode(reply.bytes);
  if (!message || message->type == MessageType::kDelayReq) return Discard::kMalformed;
  if (reply.nonce != nonce_) return Discard::kStale;
  if (message->source.clock != association_.timescale) return Discard::kWrongHost;

  if (message->type == MessageType::kSync) return accept_sync(*message, seen);
  return message->type == MessageType::kFollowUp ? accept_follow_up(*message) : accept_delay_resp(*message);
}

std::optional<Discard> Exchange::accept_sync(const Message& sync, RawTime seen) {
  if (has_sync_) return Discard::kStale;
  has_sync_ = true;
  sync_ = sync;
  sync_seen_ = {seen};
  if (!has_follow_up_ || paired(sync_, follow_up_)) return std::nullopt;
  has_follow_up_ = false;
  return Discard::kUnpaired;
}

std::optional<Discard> Exchange::accept_follow_up(const Message& follow_up) {
  if (has_follow_up_) return Discard::kStale;
  if (has_sync_ && !paired(sync_, follow_up)) return Discard::kUnpaired;
  has_follow_up_ = true;
  follow_up_ = follow_up;
  return std::nullopt;
}

std::optional<Discard> Exchange::accept_delay_resp(const Message& delay_resp) {
  if (has_delay_resp_ || delay_resp.requesting != association_.guest ||
      delay_resp.sequence_id != sequence_id_) {
    return Discard::kStale;
  }
  if (delay_resp.streamed && !streamed_) return Discard::kMalformed;
  has_delay_resp_ = true;
  sample_.t4 = delay_resp.timestamp;
  (delay_resp.streamed ? request_correction_ : sample_.residence_to_host) = delay_resp.correction.floor();
  return std::nullopt;
}

Sample Exchange::sample() const {
  Sample sample = sample_;
  sample.t1 = follow_up_.timestamp;
  sample.t2 = sync_seen_.at;
  sample.t3 += request_correction_;
  sample.residence_to_guest = sync_correction() + follow_up_.correction.floor();
  return sample;
}

}  // namespace cotime::ptp
