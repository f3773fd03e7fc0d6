#include "protocol/ptp/responder.h"

namespace cotime::ptp {

// IEEE 1588 has the master add the request's own correction field. No transparent clock precedes this one,
// so a value there could only be a neighbour's, overstating the residence. It is left out.
Message delay_resp_for(const Message& request, std::uint64_t timescale, HostTime entered, HostTime t4) {
  return {.type = MessageType::kDelayResp,
          .correction = Correction::of(t4 - entered),
          .source = {timescale, request.source.port},
          .sequence_id = request.sequence_id,
          .timestamp = t4,
          .requesting = request.source};
}

// Only the lane is streamed, and no neighbour can write there. The two corrections are not added: they count
// the nanoseconds of different clocks.
Message delay_resp_for(const Message& request, std::uint64_t timescale,
                       const ArrivalSample<HostTime>& sample) {
  Message response = delay_resp_for(request, timescale, sample.at, sample.at);
  response.correction = Correction::of(sample.correction);
  response.streamed = true;
  return response;
}

Message sync_for(const PortIdentity& host, std::uint16_t sequence_id, HostTime t1, bool streamed) {
  return {.type = MessageType::kSync,
          .source = host,
          .sequence_id = sequence_id,
          .timestamp = t1,
          .streamed = streamed};
}

Message follow_up_for(const Message& sync, HostTime left) {
  return {.type = MessageType::kFollowUp,
          .correction = Correction::of(left - sync.timestamp),
          .source = sync.source,
          .sequence_id = sync.sequence_id,
          .timestamp = sync.timestamp};
}

}  // namespace cotime::ptp
