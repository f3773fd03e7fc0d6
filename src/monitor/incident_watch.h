// Finds one guest's incidents in its reports, as the host sees them now and then. No I/O and no clock.
//
// An agent that is dead, or whose guest is paused, reports nothing. So once a report's SYNCED has run out,
// the host presumes the next dropout, under the number that the agent would give it. If the agent comes back,
// its own account then takes the place of the host's.
//
// A dropout ends when its guest leaves, and the stop follows as a repeat of the same number. If that boot
// comes back, as after a save, its account takes the place of both.
#pragma once

#include <optional>
#include <vector>

#include "monitor/condition.h"
#include "monitor/incident.h"

namespace cotime::monitor {

// One moment on the host's two clocks.
struct HostMoment {
  Nanos utc{};
  std::optional<HostTime> reference;
};

class IncidentWatch {
 public:
  // The dropout that would come next, and when the guest was last seen SYNCED.
  struct LastSynced {
    Incident::Key next;
    Nanos utc{};
  };

  // `logged` is what stands in the guest's log, so that a new daemon goes on where the last one stopped.
  explicit IncidentWatch(const std::vector<Incident>& logged = {},
                         std::optional<LastSynced> last_synced = {});

  // Empty unless the guest was SYNCED at the last look.
  [[nodiscard]] const std::optional<LastSynced>& last_synced() const { return last_synced_; }

  // The lines to append. Each returns nothing when there is no news.
  [[nodiscard]] std::vector<Incident> observe(const Condition& condition, const HostMoment& now);
  [[nodiscard]] std::vector<Incident> observe_deleted(const Condition& condition, const HostMoment& now);
  [[nodiscard]] std::vector<Incident> region_replaced(const Condition& last_words, const HostMoment& now);
  [[nodiscard]] std::vector<Incident> region_gone(const Condition& last_words, const HostMoment& now);
  // Nobody saw when it left, nor whether its agent went on reporting.
  [[nodiscard]] std::vector<Incident> found_gone(Nanos utc, std::string_view cause = kGuestMissing);

 private:
  void follow_last_words(const Condition& last_words, const HostMoment& now);
  void follow_report(const records::GuestReport& report, const HostMoment& now);
  void presume_dropout(const Condition& condition, const records::GuestReport& report, const HostMoment& now);
  void end_what_is_open(const records::GuestReport& report, const HostMoment& now);
  [[nodiscard]] Incident* dropout_in_progress();
  void add_stop(Incident::Key cut_short, std::string_view cause, Nanos began_utc);
  void withdraw_what_it_cut_short(const Incident& stop);
  void presume(const Incident::Key& key, std::string_view cause, Nanos began_utc);
  void note(Incident incident);
  [[nodiscard]] Incident* latest(Incident::Key key);  // Of any repeat.
  [[nodiscard]] std::vector<Incident> take_news();

  std::vector<Incident> known_;  // The last few, oldest first.
  std::vector<Incident> news_;
  std::optional<LastSynced> last_synced_;
  bool is_blank_ = false;  // At the last look, no agent had reported in the region.
};

}  // namespace cotime::monitor
