#include "daemon/metrics/metrics_families.h"

#include <prometheus/metric_family.h>
#include <prometheus/text_serializer.h>

#include <algorithm>
#include <bit>
#include <chrono>
#include <limits>
#include <set>
#include <string_view>

#include "common/base/shortfalls.h"
#include "library/api/quality.h"
#include "library/api/translator.h"
#include "monitor/describe.h"
#include "protocol/ptp/sample.h"
#include "servo/rounds/timetable.h"

namespace cotime::host {
namespace {

using Labels = std::vector<prometheus::ClientMetric::Label>;

constexpr double kNoValue = std::numeric_limits<double>::quiet_NaN();

double value_of(Nanos span) {
  return span == kUnbounded ? std::numeric_limits<double>::infinity()
                            : std::chrono::duration<double>(span).count();
}

template <class Number>
double value_of(Number number) {
  return static_cast<double>(number);
}

// The library's form of a series takes eight times the room of its text. Thousands of guests in that form
// would outgrow the caches, and be paged in at each scrape. So it is turned into text a batch at a time.
class Families {
 public:
  // What add() puts on each series from now on.
  void label_all(Labels labels) { common_ = std::move(labels); }

  // By Prometheus's convention, the name says whether it is a counter.
  template <class Value>
  void add(std::string_view name, std::string_view help, Value value, const Labels& labels = {}) {
    auto family = std::ranges::find(batch_, name, &prometheus::MetricFamily::name);
    if (family == batch_.end()) {
      const auto type =
          name.ends_with("_total") ? prometheus::MetricType::Counter : prometheus::MetricType::Gauge;
      family = batch_.insert(family, {std::string(name), std::string(help), type, {}});
    }
    prometheus::ClientMetric& series = family->metric.emplace_back();
    series.label.reserve(common_.size() + labels.size());
    series.label = common_;
    series.label.insert(series.label.end(), labels.begin(), labels.end());
    series.counter.value = series.gauge.value = value_of(value);
    if (++count_ % kBatch == 0) write_batch();
  }

  [[nodiscard]] std::string text() {
    write_batch();
    std::size_t size = 0;
    for (const std::string& part : texts_) size += part.size();
    std::string whole;
    whole.reserve(size);
    for (const std::string& part : texts_) whole += part;
    return whole;
  }

 private:
  static constexpr std::size_t kBatch = 2048;

  void write_batch() {
    texts_.resize(batch_.size());
    std::vector<prometheus::MetricFamily> one(1);
    for (std::size_t i = 0; i < batch_.size(); ++i) {
      std::swap(one[0], batch_[i]);
      const std::string part = prometheus::TextSerializer{}.Serialize(one);
      // Only a family's first part keeps the lines HELP and TYPE.
      const std::size_t start = texts_[i].empty() ? 0 : part.find('\n', part.find("# TYPE ")) + 1;
      texts_[i].append(part, start);
      one[0].metric.clear();
      std::swap(one[0], batch_[i]);
    }
  }

  Labels common_;
  std::vector<prometheus::MetricFamily> batch_;
  std::vector<std::string> texts_;  // Of each family in `batch_`.
  std::size_t count_ = 0;
};

void add_daemon(Families& out, const Options& options, const DaemonReport& daemon) {
  out.add("cotime_host_info", "The daemon's version and settings.", 1,
          {{"version", COTIME_VERSION},
           {"reference", options.reference},
           {"mode", options.mode == Mode::kPoll ? "poll" : "windows"}});
  out.add(
      "cotime_host_reference_state",
      "0 fine, 1 unreadable, 2 stepped, 3 oversteered, 4 TSC withdrawn, 5 clock source changed, 6 suspended.",
      static_cast<std::uint64_t>(daemon.reference));
  out.add("cotime_host_reference_alarms_total", "Times that the reference broke.", daemon.reference_alarms);
  for (const Path path : kPaths) {
    out.add("cotime_host_requests_total", "Time requests answered.", daemon.requests[path],
            {{"path", std::string(name(path))}});
  }
  out.add("cotime_host_traffic_total", "Ring messages that were not time requests.", daemon.traffic);
  out.add("cotime_host_rejected_total", "Messages that were damaged or from no known guest.",
          daemon.rejected);
  out.add("cotime_host_overflows_total", "Messages dropped because the queue was full.", daemon.overflows);
}

void add_standby(Families& out, const monitor::Standby& standby) {
  out.add("cotime_host_shortfalls", "Things that the daemon or its standby needs and has had to do without.",
          std::popcount(shortfall_bits() | (standby.pid ? standby.duty.standby_shortfalls : 0)));
  out.add("cotime_host_standby_state", "0 ready, 1 unused, 2 absent, 3 silent, 4 incomplete, 5 unknown.",
          static_cast<int>(standby.state));
  out.add("cotime_host_standby_serving", "1 while the standby serves because the daemon's responders do not.",
          standby.in_charge);
  out.add("cotime_host_standby_served_seconds_total",
          "For how long a standby has served in the daemon's place.",
          value_of(standby.duty.standby_ticks) * value_of(rounds::kTick));
}

void add_source(Families& out, const cotime_source& source) {
  const nlohmann::json words = monitor::describe(source);
  const bool following = source.state == COTIME_SOURCE_FOLLOWING;
  out.add("cotime_host_source_state", "0 unknown, 1 following, 2 lost, 3 silent, 4 bad reply, 5 unreachable.",
          source.state);
  out.add("cotime_host_source_info", "The time daemon, and what it says that it follows.", 1,
          {{"program", words.at("program")}, {"source", following ? words.at("id") : ""}});
  out.add("cotime_host_source_class", "The grandmaster's clock class, or chronyd's stratum.",
          following ? source.clock_class : kNoValue);
  out.add("cotime_host_source_offset_seconds",
          "How far the host was ahead, as the time daemon last measured.",
          following ? value_of(Nanos{source.offset_ns}) : kNoValue);
}

void add_quality(Families& out, const cotime_quality& quality) {
  out.add("cotime_host_unproved_error_seconds",
          "An estimate, and no proof, of the system clock's distance from its source.",
          Nanos{quality.unproved_error_ns});
  const bool known = quality.grandmaster != 0;
  const Labels labels{{"source", monitor::describe(quality).value("grandmaster", "")}};
  out.add("cotime_host_grandmaster_class", "Its clock class, also when chronyd stands between.",
          known ? quality.clock_class : kNoValue, labels);
  out.add("cotime_host_grandmaster_accuracy_seconds", "The accuracy that it announces.",
          known ? value_of(Nanos{quality.accuracy_ns}) : kNoValue, labels);
}

void add_utc_dropouts(Families& out, const UtcDropouts& dropouts, HostTime now) {
  const UtcDropout& last = dropouts.numbered(dropouts.count);
  out.add("cotime_host_utc_dropouts_total", "Times that UTC and TAI left SYNCED for all guests.",
          dropouts.count);
  out.add("cotime_host_since_utc_dropout_seconds", "Since the end of the last of those.",
          dropouts.count == 0 ? kUnbounded : std::max(now - last.began, last.length) - last.length);
}

void add_system_clock(Families& out, const cotime_standing& clock, bool current) {
  out.add("cotime_host_clock_synchronized", "1 if the host's time daemon says that it follows a source.",
          current ? clock.synchronized : 0);
  out.add("cotime_host_clock_max_error_seconds", "From true UTC, as the time daemon states it.",
          current ? Nanos{clock.max_error_ns} : kUnbounded);
  out.add("cotime_host_clock_tai_offset_seconds", "TAI less UTC, or 0 if it is unset.", clock.tai_offset_s);
  out.add("cotime_host_clock_leap", "1 if a second is about to be inserted, -1 if deleted.", clock.leap);
  out.add("cotime_host_clock_rate_ratio", "How fast the system clock runs against the reference.",
          clock.rate_ppm * 1e-6);
  out.add("cotime_host_clock_limit_state", "steering_limit_ppm is 0 not declared, 1 kept, 2 broken.",
          clock.limit);
  out.add("cotime_host_clock_steps_total", "Steps of the system clock.", clock.steps);
  out.add("cotime_host_clock_breaches_total", "Other breaches of steering_limit_ppm.", clock.breaches);
}

// A count shows news only to one who has seen it before. These show it at the first scrape.
void add_ages(Families& out, const records::GuestReport& report, Nanos overdue) {
  const auto age_of = [&](HostTime time, Nanos length) {
    const double before_report =
        value_of(monitor::saturating_difference(report.time, time)) - value_of(length);
    return std::max(before_report, 0.0) + value_of(overdue);
  };
  std::set<std::string_view> causes;
  for (std::uint64_t age = 0; age < std::min(report.dropouts, report.history.recent.size()); ++age) {
    const records::Dropout& dropout = report.history.numbered(report.dropouts - age);
    if (!causes.insert(name(dropout.cause)).second) continue;
    out.add("cotime_guest_since_dropout_seconds", "Since the end of the last dropout of that cause.",
            age_of(dropout.began, dropout.length), {{"cause", std::string(name(dropout.cause))}});
  }
  out.add("cotime_guest_since_wrong_stretch_seconds",
          "Since the end of the last stretch that was found wrong.",
          report.wrong.count == 0 ? value_of(kUnbounded) : age_of(report.wrong.until, {}));
}

// Each new value of a label is a new series, so a guest must not be free to choose one.
std::string version_label(std::optional<records::Release> release) {
  constexpr std::uint16_t kMostParts = 99;
  if (release > records::kThisRelease) return ">" + monitor::version_text(records::kThisRelease);
  if (release && (release < records::kFirstReleaseToSay || std::ranges::max(*release) > kMostParts))
    release.reset();
  return monitor::version_text(release);
}

// These stay true when the agent falls silent.
void add_counts(Families& out, const records::GuestReport& report) {
  // A count may pass its old value between two scrapes, so a fall is no sure sign. Cut to fit a double.
  out.add("cotime_guest_boot_id", "A random number that changes when the guest's counts start again.",
          static_cast<std::uint32_t>(report.first_agent_id));
  out.add("cotime_guest_rounds_total", "Sync rounds.", report.rounds);
  out.add("cotime_guest_dropouts_total", "Times that the guest left SYNCED, for any cause.", report.dropouts);
  for (std::size_t i = 0; i < records::kCauseNames.size(); ++i) {
    out.add("cotime_guest_dropouts_by_cause_total",
            "The same, by cause. Only marker is planned; one that outlasts it counts again.",
            dropouts_of(static_cast<records::Cause>(i), report),
            {{"cause", std::string(records::kCauseNames[i])}});
  }
  out.add("cotime_guest_wrong_stretches_total", "Stretches of readings that were later found wrong.",
          report.wrong.count);
  out.add("cotime_guest_outside_synced_seconds_total", "Time outside SYNCED since the first SYNCED.",
          report.outside_synced);
  out.add("cotime_guest_disruptions_total", "Times that the counter froze or jumped.", report.disruptions);
  out.add("cotime_guest_contradictions_total", "Times that the evidence proved an assumption false.",
          report.sync.contradictions);
  for (std::size_t i = 0; i < report.discards.size(); ++i) {
    out.add("cotime_guest_discards_total", "Exchanges and replies thrown away.", report.discards[i],
            {{"reason", std::string(ptp::kDiscardNames[i])}});
  }
  for (const Path path : kPaths) {
    const prometheus::ClientMetric::Label label{"path", std::string(name(path))};
    const records::PathReport& sums = report.paths[path];
    out.add("cotime_guest_exchanges_total", "Completed exchanges.", sums.exchanges, {label});
    for (const auto& [direction, residence] :
         {std::pair{"to_host", sums.residence_to_host}, std::pair{"to_guest", sums.residence_to_guest}}) {
      out.add("cotime_guest_residence_seconds_total", "Time that the messages of those waited in the host.",
              residence, {label, {"direction", direction}});
    }
  }
}

// These would be lies if they outlived the agent.
void add_measurements(Families& out, const records::GuestReport& report) {
  out.add("cotime_guest_error_bound_seconds", "The proved bound after the last round.", report.error);
  out.add("cotime_guest_widest_recent_error_bound_seconds",
          "The widest bound that a reader could have got in the last 30 to 60 s.",
          report.widest_recent_error);
  out.add("cotime_guest_round_trip_seconds", "The least of the last answered round, less the residence.",
          report.round_trip);
  out.add("cotime_guest_since_last_exchange_seconds", "How long no exchange has completed.",
          report.since_last_sample);
  out.add("cotime_guest_oscillator", "What the bound rests on: 0 own, 1 shared, 2 shared but refuted.",
          static_cast<std::uint64_t>(oscillator_of(report)));
  const auto widened = std::ranges::count_if(monitor::widened_settings(report.sync),
                                             [](const auto& setting) { return setting.second > 0; });
  out.add("cotime_guest_failed_settings", "How many of its envelope's settings and floors were seen to fail.",
          widened + (report.sync.floors_dropped != 0 ? 1 : 0));
  out.add("cotime_guest_asymmetry_seconds", "Learned: half of the delay to the guest less that to the host.",
          Nanos{report.sync.calibration.asymmetry_ns});
  out.add("cotime_guest_frequency_error_ratio", "How fast the guest's counter runs against the reference.",
          report.sync.calibration.frequency_ppb * 1e-9);
  out.add("cotime_guest_slew_left_seconds", "How long the present slew will still take.",
          report.sync.slew_left);
  out.add("cotime_guest_needs_new_epoch", "1 while the guest waits for `cotime new-epoch`.",
          report.sync.needs_new_epoch != 0);
}

}  // namespace

std::string metrics_text(const Options& options, const DaemonReport& daemon,
                         const std::vector<monitor::Condition>& guests,
                         const std::optional<records::Translation>& translation,
                         const UtcDropouts& utc_dropouts, bool may_have_lost_vm,
                         const monitor::Standby& standby) {
  Families out;
  add_daemon(out, options, daemon);
  add_standby(out, standby);
  out.add("cotime_host_lost_vm", "1 while a VM that has no series may be running on a lost region.",
          may_have_lost_vm);
  // No translation is published during an alarm, so the last one's word may be of any age.
  const bool current = translation && daemon.reference == records::ReferenceState::kFine;
  const cotime_standing standing =
      translation ? clock::standing_at(*translation, daemon.time) : cotime_standing{};
  if (translation) add_system_clock(out, standing, current);
  add_source(out, current ? standing.source : cotime_source{});
  add_quality(out, current ? clock::quality_of(standing, translation->quality) : clock::quality_of({}, {}));
  add_utc_dropouts(out, utc_dropouts, daemon.time);
  for (const monitor::Condition& condition : guests) {
    out.label_all({{"guest", condition.guest}});
    out.add("cotime_guest_status", "2 SYNCED, 1 HOLDOVER, 0 UNSYNCED, -1 stale, -2 garbled, -3 absent.",
            static_cast<int>(condition.state));
    out.add("cotime_guest_holdover_margin_seconds",
            "How much longer applications read SYNCED with no more help; 0 unless they are known to.",
            condition.holdover_margin());
    out.add("cotime_guest_coasting_seconds",
            "While the agent is silent, the most that is left of its margin.", condition.coasting());
    if (!condition.report) continue;
    if (condition.report->contested == 0)
      out.add("cotime_guest_info", "The agent's version.", 1,
              {{"version", version_label(condition.release)}});
    out.add("cotime_guest_marked", "1 from a marker until the agent has run again.", condition.marked);
    out.add("cotime_guest_has_marker", "1 if somebody vouches that its pauses are marked.",
            is_vouched(condition.report->vouching.pauses));
    out.add("cotime_guest_old_page_in_use", "1 while an application may still be on a lost clock page.",
            condition.old_page_in_use());
    add_counts(out, *condition.report);
    add_ages(out, *condition.report, condition.overdue);
    if (!condition.current()) continue;
    add_measurements(out, *condition.report);
    out.add("cotime_guest_overdue_seconds", "How far past its booking the agent's round came.",
            condition.overdue);
    out.add("cotime_guest_unserved_seconds", "How long its rounds have found no responder.",
            condition.unserved);
    out.add("cotime_guest_shortfalls", "Things that the agent needs and has had to do without.",
            std::popcount(condition.report->shortfalls));
  }
  return out.text();
}

}  // namespace cotime::host
