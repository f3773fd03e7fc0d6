// Keeps the guest's report, as its applications experienced the clock. No I/O and no clock.
//
// A dropout is every leaving of SYNCED. Readers age the bound themselves, so one can begin and end between
// two rounds without any HOLDOVER being published. It is therefore judged from the model that readers had.
#pragma once

#include <optional>

#include "agent/cause_finder.h"
#include "agent/confirmation.h"
#include "agent/outside_time.h"
#include "agent/report_dates.h"
#include "agent/widest_error.h"
#include "clock/page/clock_model.h"
#include "clock/publish/publisher.h"
#include "protocol/ptp/sample.h"
#include "protocol/records/guest_report.h"
#include "protocol/records/host_status.h"

namespace cotime::guest {

class Statistics {
 public:
  // What a round met besides its samples.
  struct Circumstances {
    clock::Disruption disruption = clock::Disruption::kNone;
    bool reference_is_fine = true;
    double steering_limit_ppm = 0;  // The reference's. Any change withdraws the bound.
    bool region_lost = false;       // At the disruption, its signal was void or absent.
    bool handed_over = false;  // To a new page. Following it costs each handle a reading that is not SYNCED.
    bool dropped = false;      // The page did not take the new model, so it ends no dropout.
    bool has_stragglers = false;  // As the round began, a handle may still have been on a lost page.
    // The HostStatus's words, loaded before the round's last check for a disruption.
    std::uint64_t marker = 0;
    std::uint64_t alarm = 0;
    records::Dated
        marked;  // After a marker: the date of the first since the last round, as far as it is kept.
    bool lapse_was_read = false;        // A member had read beyond the margin before any disruption.
    Nanos marker_was_met{};             // So long before the round, a member had met its marker.
    RawTime in_force = RawTime::min();  // When readers got the new model. The agent may have been held up.
    Nanos slept{};                      // How long the agent meant to sleep since it last published.
  };

  using UtcOffset = ReportDates::UtcOffset;
  using Dating = ReportDates::Saved;

  // `earlier` is the last report of an agent whose page this one has taken over. Its counts go on, so a
  // dropout cannot vanish between two scrapes.
  Statistics(std::uint64_t agent_id, const std::optional<records::GuestReport>& earlier,
             const clock::ClockModel& model);

  // The caller keeps `period`, `discards`, `disruptions` and what is said of the counter.
  [[nodiscard]] records::GuestReport& report() { return report_; }

  [[nodiscard]] const std::optional<records::GuestReport>& inherited() const { return inherited_; }

  void count_sample(const ptp::Sample& sample);

  // An earlier round, in which this one sample confirmed the model that readers kept. `later` is what the
  // next round to check the page has met.
  void count_spot_check(const ptp::Sample& sample, const Circumstances& later);

  // `before` is the model that readers had until `next` took over.
  void count_round(const clock::ClockModel& before, const clock::ClockModel& next,
                   const records::SyncReport& diagnostics, Circumstances circumstances);

  // The region held another agent's report in place of this one's last: two guests have the same region.
  void note_rival();

  // Call after the spot checks, of which the page knows nothing. A drift may have passed them unseen.
  void count_wrong_stretch(HostTime from, HostTime until, bool drifted = false);

  // ReportDates needs the offset to UTC now and then, before a round is counted. It also needs it before the
  // round that takes the clock to another timescale, or that round's report would have wrong dates.
  [[nodiscard]] bool wants_utc() const;
  void note_utc(const UtcOffset& utc);
  [[nodiscard]] Dating dating() const;
  void inherit(const Dating& dating);

 private:
  // A round as readers met it.
  struct Round {
    const Circumstances& circumstances;
    clock::ClockModel next{};  // What they have after it.
    RawTime start{};           // Of the model that they had before it.
    RawTime now{};
    clock::Reading aged{};   // At `now`, by that model,
    clock::Reading fresh{};  // and by the next.
    Nanos gap{};             // Since `start`, less any jump of the counter that is known.
    std::optional<OutsideTime::Fix> fix{};
    bool was_synced = false;    // At `start`.
    bool margin_ended = false;  // In the gap.
    bool marked_after_margin = false;
    bool resets_lost_clock = false;  // The page was lost with no agent, and this round sets the clock again.

    [[nodiscard]] bool is_synced() const { return fresh.status == clock::Status::kSynced; }
    [[nodiscard]] bool is_disrupted() const { return circumstances.disruption != clock::Disruption::kNone; }
  };

  [[nodiscard]] Round as_readers_met_it(const clock::ClockModel& before, const clock::ClockModel& next,
                                        const Circumstances& circumstances) const;
  [[nodiscard]] bool is_answered() const;
  [[nodiscard]] bool inherits_a_handover() const;
  [[nodiscard]] std::optional<OutsideTime::Fix> fix_at(const clock::ClockModel& next) const;
  [[nodiscard]] Nanos gap_before(const Round& round) const;
  [[nodiscard]] Nanos margin_at_start(const Round& round) const;
  [[nodiscard]] bool is_marked_after_margin(const Round& round) const;
  [[nodiscard]] CauseFinder::Round facts_of(const Round& round, const records::SyncReport& diagnostics) const;
  void add_lost_clock(const Round& round, CauseFinder::Round& facts) const;

  [[nodiscard]] Nanos follow_dropouts(const Round& round, records::Cause cause);
  [[nodiscard]] Nanos leave_synced(const Round& round, records::Cause cause);
  void begin_dropout(records::Cause cause, HostTime began);
  void unplan_dropout(records::Cause cause);
  void book_time_outside(const Round& round, Nanos outside);
  void bridge_lost_page(const Round& round, records::Cause cause);
  [[nodiscard]] bool changes_timescale(const clock::ClockModel& before, const Round& round) const;
  void shift_dates(Nanos step, const Round& round);
  void tie_dates(const UtcOffset& utc, std::uint64_t epoch);
  void settle_dates(const Round& round);
  void follow_handles(const Round& round);
  void follow_errors(const Round& round);
  void write_standing(const Round& round, const records::SyncReport& diagnostics);
  void note_discards();
  void prepare_for_next(const Round& round);

  std::optional<records::GuestReport> inherited_;
  records::GuestReport report_;
  records::LastStanding last_set_;  // Under an earlier agent.
  std::uint64_t earlier_contradictions_ = 0;
  clock::ClockModel published_;
  bool ever_synced_ = false;
  bool first_round_ = true;
  bool was_answered_ = true;  // In the last round.
  std::optional<RawTime> last_sample_;
  PerPath<Nanos> quickest_in_round_{kUnbounded, kUnbounded};
  Circumstances undisturbed_;             // What the last round met, less its events.
  std::optional<HostTime> spot_checked_;  // The last since the page's model.
  std::uint64_t contested_until_ = 0;     // A count of rounds.
  std::uint64_t utc_noted_at_ = 0;        // Likewise.
  std::optional<UtcOffset> next_utc_;     // Of a timescale to which this round may take the clock.
  ptp::DiscardCounts discards_before_;
  CauseFinder causes_;
  Confirmation confirmation_;
  OutsideTime outside_;
  ReportDates dates_;
  WidestError widest_;
};

}  // namespace cotime::guest
