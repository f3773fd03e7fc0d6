#include "agent/event_log.h"

#include <algorithm>
#include <optional>
#include <utility>

#include "protocol/transport/layout.h"
#include "servo/rounds/timetable.h"
#include "storage/events/files.h"
#include "storage/events/status_changes.h"
#include "storage/events/writer.h"

namespace cotime::guest {
namespace {

// So new a line waits for the next tick. A boot or a short dropout then takes one write, after it is over.
constexpr Nanos kFresh = std::chrono::milliseconds{50};

constexpr std::array<std::string_view, 3> kCausesInABoot{"agent_started", "clock_set", "bound_proved"};

events::Writer::Disk disk_of(const std::filesystem::path& state,
                             const std::shared_ptr<HousekeepingPacer>& pacer) {
  constexpr std::size_t kMostBytes = std::size_t{2} << 20;
  constexpr Nanos kPace = std::chrono::seconds{5};  // A write costs as much as several rounds.
  return {.append = [state](const auto& /*guest*/,
                            const auto& lines) { events::append_events(state, lines, kMostBytes); },
          .record_file = [state](const auto& guest) { return events::record_file(state, guest); },
          .pace = kPace,
          .run = [pacer](const auto& work) { pacer->do_disk_work(work); }};
}

class EventLog final : public Service {
 public:
  explicit EventLog(const ServiceContext& context)
      : context_(context),
        name_(context.options.name),
        changes_(context.inherited),
        writer_(disk_of(context.options.state, context.pacer)) {}
  ~EventLog() override { poll(); }

  void on_round(const RoundRecord& round) override {
    for (nlohmann::json& event : changes_.observe(round.report, round.recent, round.samples)) {
      only_booted_ &= std::ranges::count(kCausesInABoot, event["cause"].get<std::string>()) > 0;
      if (!name_.empty()) event["guest"] = name_;  // Guests that are processes may share a state folder.
      const Nanos age = age_of(round.report);
      event["age_ns"] = age.count();
      if (!write_from_) write_from_ = read_clock(CLOCK_MONOTONIC) + kFresh + round.report.period - age;
      writer_.add(name_, std::move(event));
    }
    if (events::has_news(std::exchange(logged_, round.report), round.report)) record(round.report);
  }

  void tick() override {
    ticked_ = read_clock(CLOCK_BOOTTIME);
    writer_.collect();
    poll();
    if (write_from_ > read_clock(CLOCK_MONOTONIC) || waits_for_the_crowd()) return;
    write_from_.reset();
    writer_.write();
  }

 private:
  // In a crowd's boot, making the log's files can keep the rounds from their core for over a second. So while
  // the log has only that boot to tell, it waits until the boot is over, and then for its turn by its port.
  [[nodiscard]] bool waits_for_the_crowd() const {
    if (!only_booted_) return false;
    const auto host = context_.region()->as<transport::GuestRegion>().host.read();
    if (!host) return false;
    const Nanos boot = rounds::boot_of_all(*host);
    const Nanos turn = boot + rounds::spread_over(boot, static_cast<std::uint16_t>(host->port));
    return read_clock(CLOCK_MONOTONIC) < started_ + turn;
  }

  // The most by which that round precedes its line. The next round may be overdue.
  [[nodiscard]] Nanos age_of(const records::GuestReport& round) const {
    const records::GuestReport newest = context_.report();
    const records::Dated now = reference_now();
    const Nanos age =
        std::max(newest.epoch == round.epoch ? newest.time - round.time : kIdlePeriod, Nanos{}) +
        std::max(newest.period, now.timescale == 0 ? Nanos{} : now.time - newest.time);
    return now.timescale == 0 ? std::max(age, age_by_the_host(round)) : age;
  }

  // After a pause the counter says nothing, and the agent may have had no exchange yet. But the host's
  // published time has moved on, and with no daemon the marker's date has. If neither can tell, the round
  // still came after the last tick.
  [[nodiscard]] Nanos age_by_the_host(const records::GuestReport& round) const {
    if (round.error == kUnbounded) return {};
    const auto region = context_.region();
    const records::HostStatus& host = region->as<transport::GuestRegion>().host_status;
    // The time is read first, so that it cannot be of a later timescale.
    const HostTime published = host_time(host.host_time_ns.load());
    Nanos age{};
    for (const records::Dated& date :
         {records::Dated{host.timescale.load(), published}, host.marked.load()}) {
      if (date.timescale == round.epoch && date.time > round.time)
        age = std::max(age, date.time - round.time + rounds::kTick);
    }
    return age == Nanos{} && host.marker != round.marker ? read_clock(CLOCK_BOOTTIME) - ticked_ : age;
  }

  // The record follows the log.
  void poll() {
    if (const records::GuestReport newest = context_.report(); !events::has_news(logged_, newest))
      record(newest);
  }

  // By the counter since the last exchange, unless that may have frozen or leapt. The agent's own round may
  // be yet to come, and the error would pass for a step of the system clock.
  [[nodiscard]] records::Dated reference_now() const {
    const records::GuestReport newest = context_.report();
    if (newest.error == kUnbounded) return {};
    const auto region = context_.region();
    const records::HostStatus& host = region->as<transport::GuestRegion>().host_status;
    const HostTime published = host_time(host.host_time_ns.load());
    const Nanos age = context_.counter() - newest.paired_counter;
    const HostTime time = newest.paired_host + age;
    const bool holds = std::chrono::abs(age) <= events::kLongestLag && host.marker.load() == newest.marker &&
                       published <= time + events::kDatingError;
    return holds ? records::Dated{newest.epoch, time} : records::Dated{};
  }

  void record(const records::GuestReport& report) {
    const auto now = events::Moment::now([this] { return reference_now(); });
    events::GuestSample sample = events::GuestSample::of(report, now);
    if (report.rounds == 0 || events::has_news(report, context_.report()))
      sample.outside = events::Reason::kNone;
    writer_.add_sample(name_, std::move(sample));
  }

  const ServiceContext& context_;
  std::string name_;
  events::StatusChanges changes_;
  records::GuestReport logged_;  // Of the last round that was shown.
  std::optional<Nanos> write_from_;
  Nanos started_ = read_clock(CLOCK_MONOTONIC);
  Nanos ticked_ = read_clock(CLOCK_BOOTTIME);
  bool only_booted_ = !context_.inherited;
  events::Writer writer_;
};

}  // namespace

std::unique_ptr<Service> start_event_log(const ServiceContext& context) {
  return std::make_unique<EventLog>(context);
}

}  // namespace cotime::guest
