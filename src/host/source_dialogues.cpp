#include "host/source_dialogues.h"

#include <algorithm>
#include <array>
#include <boost/endian/conversion.hpp>
#include <cmath>

namespace cotime::host {
namespace {

namespace endian = boost::endian;
using records::SourceState;
using records::TimeSource;

constexpr int kMostReplies = 256;  // One for each of ptp4l's ports, or of chronyd's sources.

// Management messages: IEEE 1588, clause 15. TIME_STATUS_NP is linuxptp's own.
constexpr std::uint16_t kPortDataSet = 0x2004;
constexpr std::uint16_t kParentDataSet = 0x2002;
constexpr std::uint16_t kTimeStatus = 0xC000;
constexpr std::uint8_t kManagement = 0xD;
constexpr std::size_t kManagementHeader = 54;
// ptp4l passes the network's replies to whoever wrote to it last. This sequence id tells ours from pmc's.
constexpr std::uint16_t kOurSequence = 0xC071;

std::array<std::uint8_t, kManagementHeader> get_request(std::uint16_t id, PtpDomain domain) {
  std::array<std::uint8_t, kManagementHeader> request{
      static_cast<std::uint8_t>(domain.transport << 4 | kManagement), 2, 0, kManagementHeader, domain.number};
  endian::store_big_u16(&request[30], kOurSequence);
  std::fill_n(&request[34], 10, 0xFF);  // To every port. With no boundary hops, it stays off the network.
  endian::store_big_u16(&request[48], 1);
  endian::store_big_u16(&request[50], sizeof id);
  endian::store_big_u16(&request[52], id);
  return request;
}

bool is_management(const Datagram& message) {
  return message.size() >= kManagementHeader && (message[0] & 0xF) == kManagement && (message[1] & 0xF) == 2;
}

// Only the ports tell: the other data sets go on naming a grandmaster that is lost.
bool port_has(const TimeSource& grandmaster, std::span<const std::uint8_t> port) {
  constexpr std::uint8_t kMaster = 6;
  constexpr std::uint8_t kSlave = 9;
  constexpr std::uint8_t kFirstClassThatMayFollow = 128;
  return port[10] == kSlave || (port[10] == kMaster && endian::load_big_u64(port.data()) == grandmaster.id &&
                                grandmaster.clock_class < kFirstClassThatMayFollow);
}

// Version 6 of chronyd's command protocol.
struct ChronyCommand {
  std::uint8_t request;
  std::uint8_t reply;
  std::size_t size;  // Of the reply. chronyd wants a request as long.

  [[nodiscard]] bool put(Peer& chronyd, std::uint32_t argument, Datagram& answer) const {
    Datagram question{6, 1, 0, 0, 0, request};
    question.resize(size);
    endian::store_big_u32(&question[20], argument);
    return chronyd.send(question) && chronyd.receive(answer);
  }

  [[nodiscard]] bool succeeded(const Datagram& answer) const {
    const std::array<std::uint8_t, 10> start{6, 2, 0, 0, 0, request, 0, reply, 0, 0};
    return answer.size() >= size && std::equal(start.begin(), start.end(), answer.begin());
  }
};

// `tracking` goes on naming a server that has stopped answering, so only the list of sources tells.
SourceState state_of_selected_source(Peer& chronyd) {
  constexpr ChronyCommand kSourceData{15, 3, 76};
  constexpr std::uint16_t kNoSuchSource = 4;
  Datagram reply;
  for (std::uint32_t index = 0; index < kMostReplies; ++index) {
    if (!kSourceData.put(chronyd, index, reply)) return SourceState::kSilent;
    if (reply.size() >= 10 && endian::load_big_u16(&reply[8]) == kNoSuchSource) return SourceState::kLost;
    if (!kSourceData.succeeded(reply)) break;
    const bool selected = endian::load_big_u16(&reply[52]) == 0;
    const bool reachable = endian::load_big_u16(&reply[58]) != 0;
    if (selected) return reachable ? SourceState::kFollowing : SourceState::kLost;
  }
  return SourceState::kBadReply;
}

}  // namespace

bool find_ptp_domain(Peer& ptp4l, PtpDomain& domain) {
  for (int each = 0; each < 2 * 256; ++each) {
    const PtpDomain tried{static_cast<std::uint8_t>(each), static_cast<std::uint8_t>(each >> 8)};
    if (!ptp4l.send(get_request(kParentDataSet, tried))) return false;
  }
  Datagram reply;
  if (!ptp4l.receive(reply) || reply.size() < kManagementHeader) return false;
  domain = {reply[4], static_cast<std::uint8_t>(reply[0] >> 4)};
  return true;
}

TimeSource ask_ptp4l(Peer& ptp4l, PtpDomain domain) {
  constexpr std::uint8_t kResponse = 2;
  // ptp4l answers in order, so every port has spoken before the last reply.
  for (const std::uint16_t id : {kParentDataSet, kPortDataSet, kTimeStatus}) {
    if (!ptp4l.send(get_request(id, domain))) return {SourceState::kSilent};
  }
  TimeSource source{SourceState::kFollowing};
  bool following = false;
  bool has_parent = false;
  Datagram reply;
  for (int count = 0; count < kMostReplies; ++count) {
    if (!ptp4l.receive(reply)) return {SourceState::kSilent};
    if (!is_management(reply)) break;
    if (endian::load_big_u16(&reply[30]) != kOurSequence) continue;
    if ((reply[46] & 0xF) != kResponse || endian::load_big_u16(&reply[48]) != 1) break;
    const std::uint16_t id = endian::load_big_u16(&reply[52]);
    const auto data = std::span{reply}.subspan(kManagementHeader);
    if (id == kParentDataSet && data.size() >= 32) {
      source.clock_class = data[19];
      source.id = endian::load_big_u64(&data[24]);
      has_parent = true;
    } else if (has_parent && id == kPortDataSet && data.size() >= 26) {
      following |= port_has(source, data);
    } else if (has_parent && id == kTimeStatus && data.size() >= 50) {
      source.offset = Nanos{endian::load_big_s64(data.data())};
      return following ? source : TimeSource{SourceState::kLost};
    } else {
      break;
    }
  }
  return {SourceState::kBadReply};
}

TimeSource ask_chronyd(Peer& chronyd) {
  constexpr ChronyCommand kTracking{33, 5, 104};
  constexpr std::uint32_t kItself = 0x7F7F0101;  // With the directive `local`.
  constexpr std::uint16_t kUnsynchronized = 3;
  if (const SourceState state = state_of_selected_source(chronyd); state != SourceState::kFollowing)
    return {state};
  Datagram reply;
  if (!kTracking.put(chronyd, 0, reply)) return {SourceState::kSilent};
  if (!kTracking.succeeded(reply)) return {SourceState::kBadReply};
  const std::uint32_t id = endian::load_big_u32(&reply[28]);
  if (id == kItself || endian::load_big_u16(&reply[54]) >= kUnsynchronized) return {SourceState::kLost};
  // Seconds, as a signed exponent of 7 bits and a signed fraction of 25.
  const std::int32_t word = endian::load_big_s32(&reply[72]);
  const double offset = std::ldexp((word << 7) >> 7, (word >> 25) - 25) * 1e9;
  if (std::abs(offset) >= 0x1p63) return {SourceState::kBadReply};
  return {.state = SourceState::kFollowing,
          .id = id,
          .clock_class = endian::load_big_u16(&reply[52]),
          .offset = Nanos{std::llround(offset)}};
}

}  // namespace cotime::host
