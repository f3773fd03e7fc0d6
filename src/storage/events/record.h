// The record of a guest: the stretches for which it is known to have been SYNCED, and known not to.
//
// A report's counts are cumulative, and it dates its last dropouts. So one report accounts for all the time
// since the record's end, whichever of the programs were restarted meanwhile. Each stretch notes what the
// next report is compared with, and so the record needs neither a log nor a living writer.
//
// The record can only err by saying too little. That is why it is never flushed.
#pragma once

#include <chrono>
#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "protocol/records/guest_report.h"
#include "storage/events/period.h"

namespace cotime::events {

// No record of a guest that is still watched is further behind than this.
constexpr Nanos kLongestLag = std::chrono::seconds{10};

// Those below these are a records::Cause. The numbers are stored.
enum class Reason : std::uint16_t {
  kAgentSilent = 100,
  kNotYetSynced,
  kClockStepped,
  kContested,
  kFoundWrong,
  kNone,
  kUnconfirmed,
  kOldPage,
};
[[nodiscard]] std::string_view name(Reason reason);

// What shows whether one report goes on from another.
struct Counts {
  std::uint64_t run = 0;  // Its low half names the guest's boot and timescale, and the whole its epoch too.
  std::uint32_t wrong_stretches = 0;
  std::uint32_t lapses = 0;  // Changes with its disruptions and with its time outside SYNCED.
};

// As it is stored, behind a checksum.
struct Stretch {
  enum class Kind : std::uint16_t {
    kSynced,
    kDropout,
    kOutside,  // A dropout whose end was not yet known.
    kWrong,
    kDoubted,
    kUnproved,  // The published clock was SYNCED.
    // The rest say nothing of the guest. The system clock stepped between two samples, and the first two are
    // that gap by its old time and by its new one. A pass is the time from one step to the next.
    kPassEnds,
    kPassBegins,
    kLastSample,  // The last one, which ends the record. `counts.run` and `offset` are its Boot. Its period
                  // starts at the first of the samples that have proved nothing, for which `reached` and
                  // `tag` give the reference and its timescale.
    kGuestCount,  // Its `offset` is the date of the host's boot, and `reached` the uptime of its first call.
    kAway,        // The guest was not on this host, whatever its reports have since told of that time.
  };

  Period period{{}, {}};
  Kind kind = Kind::kDoubted;
  Reason reason = Reason::kNone;
  // Tells one kOutside from another, counts the guests of a kGuestCount, and gives the seconds from the
  // machine's boot to a kPassEnds. Release 0.6.0 left 0 in all others.
  std::uint32_t tag = 0;
  // The record is complete up to `reached`. These were the counts, and the system clock less the reference.
  HostTime reached{};
  Counts counts;
  Nanos offset{};
};

// What the record needs of one snapshot of a guest.
struct GuestSample {
  struct Span {
    HostTime from{};
    HostTime until{};
    Reason reason = Reason::kNone;
    HostTime confirmed{};  // How far the SYNCED before it was.
  };
  // The agent's account, if its times are on the reference, and an exchange has confirmed them.
  struct Account {
    Counts counts;
    HostTime now{};
    HostTime confirmed{};  // It speaks up to here.
    HostTime all_followed{};
    HostTime doubted_until{};    // An exchange then failed to confirm the time before it.
    HostTime synced_from{};      // Since then and its first SYNCED, it has had no dropout but...
    std::vector<Span> dropouts;  // ...these, which have ended.
    std::optional<Span> open_dropout;
    Span last_wrong;
  };

  struct GuestCount {
    Period period;
    std::uint32_t guests = 0;
    Nanos uptime{};  // From which it is known, whatever steps the system clock has made.
  };

  // `presumed` is why readers have left the SYNCED of this report, if they have.
  [[nodiscard]] static GuestSample of(const records::GuestReport& report, const Moment& now,
                                      Reason presumed = Reason::kNone);

  Nanos utc{};
  std::optional<Account> account;
  Reason outside = Reason::kNone;  // Why the guest is not SYNCED now.
  std::uint32_t dropout = 0;
  Boot boot;
  records::Dated reference;               // Also where there is no account.
  bool has_left = false;                  // So no later step of the system clock is in its time.
  std::optional<GuestCount> guest_count;  // In place of all that, for a sample of the whole host.
  bool is_arrival = false;                // Likewise, for a guest whose region was not yet there at `utc`.
  Nanos away_since = Nanos::max();        // At the latest, if nobody saw that guest leave.
};

// Whether two dates of the machine's boot show the same pass of the system clock.
[[nodiscard]] bool is_same_pass(Nanos booted, Nanos other);

// Whether a record would be the same without `one`, if it got the two on either side.
[[nodiscard]] bool adds_nothing(const GuestSample& before, const GuestSample& one, const GuestSample& after);

// Changes none but the last of `stretches`, and the kLastSample behind it. No I/O and no clock.
void extend(std::vector<Stretch>& stretches, const GuestSample& sample);

// Guests that are processes may share a log, and then each has a record under its name.
[[nodiscard]] std::filesystem::path record_file(const std::filesystem::path& log,
                                                std::string_view guest = "");
[[nodiscard]] std::vector<std::string> recorded_guests(const std::filesystem::path& log);

// Throws if the disk fails.
void extend_record(const std::filesystem::path& file, const std::vector<GuestSample>& samples);

// Oldest first, without the damaged ones and the kLastSample. A step of the system clock between that and
// `now` is added, if they are of one boot, or `now` says when the guest came. Throws if a file is unreadable.
[[nodiscard]] std::vector<Stretch> read_record(const std::filesystem::path& file, const Moment& now = {});

}  // namespace cotime::events
