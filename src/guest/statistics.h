// Keeps the guest's report, as its applications experienced the clock. No I/O and no clock.
//
// A dropout is every leaving of SYNCED. Readers age the bound themselves, so one can begin and end between
// two rounds without any HOLDOVER being published. It is therefore judged from the model that readers had.
#pragma once

#include <optional>

#include "clock/clock_model.h"
#include "ptp/sample.h"
#include "publish/publisher.h"
#include "records/guest_report.h"
#include "records/host_status.h"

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
    RawTime in_force = RawTime::min();  // When readers got the new model. The agent may have been held up.
  };

  // The host's UTC less its reference.
  struct UtcOffset {
    std::uint64_t timescale = 0;
    Nanos offset{};

    friend bool operator==(const UtcOffset&, const UtcOffset&) = default;
  };

  // The start of a dropout across which the reference may have stepped.
  struct BeforeAlarm {
    RawTime counter{};
    UtcOffset utc;

    friend bool operator==(const BeforeAlarm&, const BeforeAlarm&) = default;
  };

  // What the next agent needs to carry the report's dates across a change of the reference.
  struct Dating {
    std::uint64_t agent_id = 0;
    UtcOffset utc;  // Zeros stand for none.
    Nanos moved_since_utc{};
    BeforeAlarm before_alarm;

    friend bool operator==(const Dating&, const Dating&) = default;
  };

  // `earlier` is the last report of an agent whose page this one has taken over. Its counts go on, so a
  // dropout cannot vanish between two scrapes.
  Statistics(std::uint64_t agent_id, const std::optional<records::GuestReport>& earlier,
             const clock::ClockModel& model);

  // The caller keeps `period`, `discards`, `disruptions` and what is said of the counter.
  [[nodiscard]] records::GuestReport& report() { return report_; }

  [[nodiscard]] const std::optional<records::GuestReport>& inherited() const { return inherited_; }

  void count_sample(const ptp::Sample& sample);

  // `before` is the model that readers had until `next` took over.
  void count_round(const clock::ClockModel& before, clock::ClockModel next,
                   const records::SyncReport& diagnostics, Circumstances circumstances);

  // The region held another agent's report in place of this one's last: two guests have the same region.
  void note_rival();

  void count_wrong_stretch(HostTime from, HostTime until);

  // UTC is all that two timescales have in common, so it carries the dates from one to the next. It is wanted
  // now and then, before a round is counted.
  [[nodiscard]] bool wants_utc() const;
  void note_utc(const UtcOffset& utc);
  [[nodiscard]] Dating dating() const;
  void inherit(const Dating& dating);

 private:
  // At the last round that had an answer.
  struct Answered {
    std::uint64_t epoch = 0;
    HostTime time{};  // By its exchange.
  };

  [[nodiscard]] records::Cause cause_of_dropout(const records::SyncReport& diagnostics,
                                                const Circumstances& circumstances, Nanos elapsed) const;
  [[nodiscard]] Nanos time_passed(RawTime now, HostTime time, clock::Disruption disruption) const;
  [[nodiscard]] Nanos beyond_the_clock(RawTime now, Nanos elapsed, clock::Disruption disruption) const;
  [[nodiscard]] bool inherits_a_handover() const;
  [[nodiscard]] bool outlasts_any_marker(RawTime now) const;
  [[nodiscard]] bool had_left_before(const records::Dated& marked, RawTime now) const;
  void follow_dropouts(const clock::Reading& aged, bool is_synced, Nanos elapsed, records::Cause cause,
                       const Circumstances& circumstances);
  void follow_disruption(clock::Disruption disruption, Nanos elapsed);
  void book(Nanos total_before, const clock::ClockModel& next, Nanos elapsed);
  [[nodiscard]] bool is_answered() const;
  [[nodiscard]] std::optional<HostTime> host_time_at(RawTime now) const;
  [[nodiscard]] Nanos most_passed(const clock::ClockModel& next) const;
  void bridge_lost_page(const clock::ClockModel& next, HostTime now);
  void begin_dropout(records::Cause cause, HostTime began);
  void confirm();
  void unplan_dropout(records::Cause cause);
  void end_dropout(HostTime ended, RawTime now);
  void follow_epoch(Nanos step);
  void keep_dates_before(HostTime now);
  void note_discards();
  void note_error(Nanos error, Nanos elapsed);

  std::optional<records::GuestReport> inherited_;
  records::GuestReport report_;
  records::LastStanding last_set_;  // Under an earlier agent.
  std::uint64_t earlier_contradictions_ = 0;
  clock::ClockModel published_;
  bool ever_synced_ = false;
  bool first_round_ = true;
  double steering_limit_ppm_ = 0;  // In the last round.
  std::optional<Answered> answered_;
  HostTime confirmed_{};  // The last conclusive exchange.
  // The clock's line before the last dropout, until a disruption or a conclusive exchange comes.
  std::optional<clock::Line> awaits_exchange_;
  std::optional<RawTime> last_sample_;
  PerPath<Nanos> quickest_in_round_{kUnbounded, kUnbounded};
  std::uint64_t contested_until_ = 0;    // A count of rounds.
  std::uint64_t unanswered_rounds_ = 0;  // In a row, before this one.
  ptp::DiscardCounts discards_before_;
  std::optional<UtcOffset> utc_;
  std::optional<BeforeAlarm> before_alarm_;  // Until it ends, or the counter may have jumped.
  Nanos moved_since_utc_{};                  // By follow_epoch().
  Nanos since_marker_{};
  Nanos bucket_age_{};
  Nanos widest_in_bucket_{};
  Nanos widest_before_{};
};

}  // namespace cotime::guest
