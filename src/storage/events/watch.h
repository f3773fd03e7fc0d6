// What the host learns from its snapshots of one guest. No I/O and no clock, and it knows nothing of the log.
//
// It copies the incidents that the agent has recorded in its report, and adds only what no agent can say.
// One that is dead, or whose guest is paused, reports nothing. So once a report's SYNCED has run out, the
// host presumes the next dropout, under the number that the agent would give it.
#pragma once

#include <optional>
#include <vector>

#include "monitor/condition.h"
#include "storage/events/incident.h"
#include "storage/events/record.h"

namespace cotime::events {

// A report holds its last few dropouts with their own times, so looking more often would show no more.
constexpr Nanos kPollPeriod = std::chrono::seconds{1};

struct GuestSnapshot {
  // The report's own dates say all that is needed here, so no heartbeat is waited for.
  [[nodiscard]] static GuestSnapshot at(const transport::GuestRegion& region);
  [[nodiscard]] static GuestSnapshot at(const transport::GuestRegion& region, const Moment& now);

  // Why readers have left the SYNCED of the report, if they have.
  [[nodiscard]] Reason presumed() const;
  // The report is SYNCED on a timescale that this host has never had, so it came with a copy of the region.
  [[nodiscard]] bool was_synced_elsewhere() const;
  [[nodiscard]] GuestSample sample(bool region_is_deleted = false) const;

  monitor::Condition condition;
  Moment now;
  bool is_void = false;  // The host has let the region go, which counts as an alarm.
  // If the report is on a timescale that has ended: what that would read now.
  std::optional<HostTime> on_reports_timescale;
  // The guest's clock has just gone over to another timescale, and its agent has yet to put the dates right.
  bool has_loose_dates = false;
};

struct Fact {
  // The numbers are handed from one daemon to the next.
  enum class Kind : std::uint8_t {
    kTold,      // By the agent.
    kPresumed,  // Unless the log already has that dropout.
    // These three have no length, and happened at `began_utc`.
    kSynced,     // The key is that of the next dropout.
    kLeft,       // The daemon saw the guest leave.
    kFoundGone,  // It did not.
  };

  Kind kind = Kind::kTold;
  Incident incident;
  // Of a kSynced: since when the guest had been seen outside SYNCED, and the earliest SYNCED of its boot.
  Nanos outside_since = Nanos::min();
  std::optional<Nanos> first_synced;
};

// For a log whose guest is not on the host. It gives a line unless the log says so already.
[[nodiscard]] Fact not_on_the_host(Nanos utc);

[[nodiscard]] nlohmann::json describe(const Fact& fact);
[[nodiscard]] std::optional<Fact> fact_in(const nlohmann::json& entry);  // Empty if it is damaged.

class Watch {
 public:
  // The dropout that would come next, and when the guest was last seen SYNCED.
  struct LastSynced {
    Incident::Key next;
    Nanos utc{};
  };

  explicit Watch(std::optional<LastSynced> last_synced = {}) : last_synced_(last_synced) {}

  // Empty unless the guest was SYNCED at the last snapshot.
  [[nodiscard]] const std::optional<LastSynced>& last_synced() const { return last_synced_; }

  [[nodiscard]] bool has_had_a_report() const { return has_had_a_report_; }

  // A restore may have reopened a line. So the next snapshot tells all that it shows, as a new daemon's does.
  void log_has_changed();

  // Nobody has looked for a while, until `utc`. A standby may have kept the guest SYNCED for most of that
  // time.
  void note_gap(Nanos utc);

  // Each returns what the last snapshot did not show.
  [[nodiscard]] std::vector<Fact> observe(const GuestSnapshot& snapshot);
  [[nodiscard]] std::vector<Fact> observe_deleted(const GuestSnapshot& snapshot);
  [[nodiscard]] std::vector<Fact> region_replaced(const GuestSnapshot& last_words);
  [[nodiscard]] std::vector<Fact> region_gone(const GuestSnapshot& last_words);
  // Nobody saw when it left, nor whether its agent went on reporting.
  [[nodiscard]] std::vector<Fact> found_gone(Nanos utc, std::string_view cause = kGuestMissing);

 private:
  void copy_last_words(const GuestSnapshot& last_words);
  void copy(const records::GuestReport& report, const GuestSnapshot& snapshot);
  void end_synced(std::string_view cause, std::optional<Nanos> utc = {});
  void lose_report(std::string_view cause, Nanos latest = Nanos::max());
  [[nodiscard]] std::vector<Fact> take_news();

  std::vector<Fact> facts_;
  std::vector<Fact> last_facts_;
  std::optional<LastSynced> last_synced_;
  std::optional<Nanos> gap_ended_;  // If there was one since `last_synced_`.
  Nanos outside_since_ = Nanos::max();
  bool has_had_a_report_ = false;  // This very region.
  bool is_blank_ = false;          // At the last snapshot, no agent had reported in the region.
};

}  // namespace cotime::events
