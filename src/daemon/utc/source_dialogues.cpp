#include "daemon/utc/source_dialogues.h"

#include <algorithm>
#include <array>
#include <boost/endian/conversion.hpp>
#include <cmath>
#include <utility>

#include "common/base/kernel_clocks.h"

namespace cotime::host {
namespace {

namespace endian = boost::endian;
using records::SourceState;
using records::TimeSource;

constexpr int kMostReplies = 256;  // One for each of ptp4l's ports, or of chronyd's sources.

// Management messages: IEEE 1588, clause 15. TIME_STATUS_NP is linuxptp's own.
constexpr std::uint16_t kDefaultDataSet = 0x2000;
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
  // A transparent clock answers nothing, and passes on to the network whatever lacks this flag, for unicast.
  request[6] = 1 << 2;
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

constexpr std::uint8_t kFirstClassThatMayFollow = 128;
enum PortState : std::uint8_t { kMaster = 6, kPassive, kUncalibrated, kSlave };

// Gathers ptp4l's data sets, in the order of kAsked.
class PtpReader {
 public:
  static constexpr std::array kAsked{kDefaultDataSet, kParentDataSet, kPortDataSet, kTimeStatus};

  // False if it is cut short, or out of turn.
  [[nodiscard]] bool take(std::uint16_t id, std::span<const std::uint8_t> data) {
    if (id == kDefaultDataSet && data.size() >= 20) {
      itself_ = {.id = endian::load_big_u64(&data[10]), .clock_class = data[5]};
      own_accuracy_ = data[6];
    } else if (id == kParentDataSet && data.size() >= 32) {
      report_.source = {
          .state = SourceState::kLost, .id = endian::load_big_u64(&data[24]), .clock_class = data[19]};
      report_.clock_accuracy = data[20];
    } else if (has_parent() && id == kPortDataSet && data.size() >= 26) {
      take_port(data);
    } else if (has_parent() && id == kTimeStatus && data.size() >= 50) {
      report_.source.offset = Nanos{endian::load_big_s64(data.data())};
      report_.last_sync = endian::load_big_s64(&data[8]);
      // A port that lacks the path's delay takes each Sync, but has no new offset to hand to anybody.
      if (report_.only_measures && report_.last_sync != 0)
        report_.last_sync = report_.source.offset.count() | 1;
    } else {
      return false;
    }
    return true;
  }

  [[nodiscard]] PtpReport report() const {
    PtpReport report = report_;
    TimeSource& source = report.source;
    if (receives_) {
      // With no election, as in the automotive profile, it never learns its master's name.
      if (source.id == itself_.id) source.id = source.clock_class = 0;
      return report;
    }
    if (!serves_ || itself_.clock_class >= kFirstClassThatMayFollow) return {{SourceState::kLost}};
    report.source = itself_;
    report.source.state = SourceState::kFollowing;
    report.clock_accuracy = own_accuracy_;
    report.is_grandmaster = true;
    return report;
  }

 private:
  [[nodiscard]] bool has_parent() const { return report_.source.state != SourceState::kUnknown; }

  // Only the ports tell: the other data sets go on naming a grandmaster that is lost.
  void take_port(std::span<const std::uint8_t> port) {
    const std::uint8_t state = port[10];
    serves_ |= state == kMaster || state == kPassive;
    if (state != kSlave && state != kUncalibrated) return;
    receives_ = true;
    if (state == kSlave) report_.source.state = SourceState::kFollowing;
    report_.only_measures = report_.source.state != SourceState::kFollowing;
    report_.sync_interval =
        std::chrono::seconds{1 << std::clamp<int>(static_cast<std::int8_t>(port[22]), 0, 6)};
  }

  PtpReport report_;
  TimeSource itself_{.clock_class = 255};
  std::uint8_t own_accuracy_ = 0;
  bool receives_ = false;
  bool serves_ = false;
};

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

  [[nodiscard]] static bool has_status(const Datagram& answer, std::uint16_t status) {
    return answer.size() >= 10 && endian::load_big_u16(&answer[8]) == status;
  }

  // Of an answer that has not succeeded. `opencommands` can close the port to single commands.
  [[nodiscard]] static ChronyReport failure(const Datagram& answer) {
    constexpr std::uint16_t kUnauthorized = 2;
    return {{has_status(answer, kUnauthorized) ? SourceState::kUnreachable : SourceState::kBadReply}};
  }
};

// Seconds, as a signed exponent of 7 bits and a signed fraction of 25.
double nanoseconds_at(const std::uint8_t* field) {
  const std::int32_t word = endian::load_big_s32(field);
  return std::ldexp((word << 7) >> 7, (word >> 25) - 25) * 1e9;
}

struct Selection {
  ChronyReport report;
  std::uint32_t index = 0;
  double last_sample_ns = 0;  // How far the clock was ahead of this source alone.
};

// `tracking` goes on naming a server that has stopped answering, so only the list of sources tells.
Selection selected_source(Peer& chronyd) {
  constexpr ChronyCommand kSourceData{15, 3, 76};
  constexpr std::uint16_t kNoSuchSource = 4;
  constexpr std::uint16_t kReferenceClock = 2;
  Datagram reply;
  for (std::uint32_t index = 0; index < kMostReplies; ++index) {
    if (!kSourceData.put(chronyd, index, reply)) return {{{SourceState::kSilent}}};
    if (ChronyCommand::has_status(reply, kNoSuchSource)) return {{{SourceState::kLost}}};
    if (!kSourceData.succeeded(reply)) return {ChronyCommand::failure(reply)};
    const bool selected = endian::load_big_u16(&reply[52]) == 0;
    const bool reachable = endian::load_big_u16(&reply[58]) != 0;
    if (!selected) continue;
    return {{.source = {reachable ? SourceState::kFollowing : SourceState::kLost},
             .is_reference_clock = endian::load_big_u16(&reply[54]) == kReferenceClock,
             .poll = static_cast<std::int8_t>(reply[49]),
             .sample_age_s = endian::load_big_u32(&reply[60])},
            index,
            nanoseconds_at(&reply[68])};
  }
  return {{{SourceState::kBadReply}}};
}

// A chronyd that keeps these figures to itself shows no history.
ChronyReport with_history(ChronyReport report, Peer& chronyd, std::uint32_t index) {
  constexpr ChronyCommand kSourceStatistics{34, 6, 84};
  constexpr std::size_t kHeader = 28;
  Datagram reply;
  if (!kSourceStatistics.put(chronyd, index, reply)) return {{SourceState::kSilent}};
  if (reply.size() < kHeader) return {{SourceState::kBadReply}};
  if (kSourceStatistics.succeeded(reply) &&
      (endian::load_big_u32(&reply[52]) >= kSamplesOfFirstSteps ||
       std::chrono::seconds{endian::load_big_u32(&reply[60])} >= kFirstStepsLast))
    report.has_history = 1;
  return report;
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

PtpReport ask_ptp4l(Peer& ptp4l, PtpDomain domain) {
  constexpr std::uint8_t kResponse = 2;
  // ptp4l answers in order, so every port has spoken before the last reply.
  for (const std::uint16_t id : PtpReader::kAsked) {
    if (!ptp4l.send(get_request(id, domain))) return {{SourceState::kSilent}};
  }
  PtpReader reader;
  Datagram reply;
  for (int count = 0; count < kMostReplies; ++count) {
    if (!ptp4l.receive(reply)) return {{SourceState::kSilent}};
    if (!is_management(reply)) break;
    if (endian::load_big_u16(&reply[30]) != kOurSequence) continue;
    if ((reply[46] & 0xF) != kResponse || endian::load_big_u16(&reply[48]) != 1) break;
    const std::uint16_t id = endian::load_big_u16(&reply[52]);
    if (!reader.take(id, std::span{reply}.subspan(kManagementHeader))) break;
    if (id == kTimeStatus) return reader.report();
  }
  return {{SourceState::kBadReply}};
}

SourceState SyncWatch::judge(const PtpReport& report, Nanos now) {
  // ptp4l misses a grandmaster's announcements after 6 s by default.
  constexpr int kMissedSyncs = 6;
  // A longer gap was an outage, and says nothing of the master's rate.
  constexpr Nanos kLongestGap = std::chrono::seconds{17};
  // One that came while nobody asked may be of any age.
  const bool unwatched = now - std::exchange(asked_, now) > records::kWordLasts;
  if (last_sync_ != report.last_sync) {
    const bool goes_on = last_sync_ != 0 && !unwatched;
    gap_is_whole_ = goes_on && gap_ != Nanos{};
    gap_ = goes_on ? std::min(now - seen_, kLongestGap) : Nanos{};
    last_sync_ = report.last_sync;
    seen_ = now;
  }
  if (report.last_sync == 0) return SourceState::kLost;
  if (now - seen_ > std::max(kMissedSyncs * report.sync_interval, 2 * gap_)) {
    // The interval is the port's own setting. A master that goes on announcing itself may just be slower.
    const bool may_be_slow = !gap_is_whole_ && report.source.id != 0 && now - seen_ <= kLongestGap;
    return may_be_slow ? SourceState::kUnknown : SourceState::kLost;
  }
  return gap_ == Nanos{} ? SourceState::kUnknown : SourceState::kFollowing;
}

ChronyReport ask_chronyd(Peer& chronyd) {
  constexpr ChronyCommand kTracking{33, 5, 104};
  constexpr std::uint32_t kItself = 0x7F7F0101;  // With the directive `local`.
  constexpr std::uint16_t kUnsynchronized = 3;
  const auto [selected, index, last_sample_ns] = selected_source(chronyd);
  if (selected.source.state != SourceState::kFollowing) return selected;
  Datagram reply;
  if (!kTracking.put(chronyd, 0, reply)) return {{SourceState::kSilent}};
  if (!kTracking.succeeded(reply)) return ChronyCommand::failure(reply);
  const std::uint32_t id = endian::load_big_u32(&reply[28]);
  if (id == kItself || endian::load_big_u16(&reply[54]) >= kUnsynchronized) return {{SourceState::kLost}};
  // chronyd measures against the time that the clock will show once it has slewed. Each measurement is then
  // added to what is left to slew, so their sum would count it twice.
  const double unslewed = -nanoseconds_at(&reply[68]);
  const double measured = nanoseconds_at(&reply[72]);
  // Both are against the mean of all the sources that it combines. A server's root distance covers the
  // difference, but a reference clock has next to none.
  const double from_selected = selected.is_reference_clock ? last_sample_ns + unslewed : 0;
  const double offset =
      std::ranges::max({measured, unslewed, from_selected}, {}, [](double each) { return std::abs(each); });
  const double distance = std::abs(nanoseconds_at(&reply[92])) / 2 + std::abs(nanoseconds_at(&reply[96]));
  if (std::abs(offset) >= 0x1p63 || distance >= 0x1p63) return {{SourceState::kBadReply}};
  const double gain_ppm = nanoseconds_at(&reply[80]) / 1e9;
  const ChronyReport report{.source = {.state = SourceState::kFollowing,
                                       .id = id,
                                       .clock_class = endian::load_big_u16(&reply[52]),
                                       .offset = Nanos{std::llround(offset)}},
                            .lasting_ppm = std::abs(gain_ppm) <= kKernelSteering * 1e6 ? -gain_ppm : NAN,
                            .is_reference_clock = selected.is_reference_clock,
                            .poll = selected.poll,
                            .sample_age_s = selected.sample_age_s,
                            .root_distance = Nanos{std::llround(distance)}};
  return report.is_reference_clock ? report : with_history(report, chronyd, index);
}

}  // namespace cotime::host
