#include "guest/event_log.h"

#include <algorithm>
#include <optional>
#include <utility>

#include "base/kernel_clocks.h"
#include "guest/status_changes.h"
#include "monitor/event_writer.h"

namespace cotime::guest {
namespace {

constexpr std::size_t kMostBytes = std::size_t{2} << 20;
// A write costs as much as several rounds, and `cotime events` can wait for the next.
constexpr Nanos kPaceOfCoverage = std::chrono::seconds{4};

class EventLog final : public Service {
 public:
  explicit EventLog(const ServiceContext& context)
      : context_(context),
        state_(context.options.state),
        name_(context.options.name),
        changes_(context.inherited) {}

  void on_round(const RoundRecord& round) override {
    for (nlohmann::json& event : changes_.observe(round)) {
      if (!name_.empty()) event["guest"] = name_;  // Guests that are processes may share a state folder.
      event["age_ns"] = age_of(round.report).count();
      coverage_.logged(writer_.add(state_, std::move(event)));
    }
    logged_ = round.report;
  }

  void tick() override {
    cover();
    writer_.tick();
  }

 private:
  // The most by which that round precedes its line.
  [[nodiscard]] Nanos age_of(const records::GuestReport& round) const {
    const records::GuestReport newest = context_.report();
    return std::max(newest.epoch == round.epoch ? newest.time - round.time : kIdlePeriod, Nanos{}) +
           newest.period;
  }

  void cover() {
    const auto logged = std::exchange(logged_, std::nullopt);
    const monitor::Coverage::Moment now{utc_now(), read_clock(CLOCK_MONOTONIC)};
    const records::GuestReport report = context_.report();
    if (!logged || has_news(*logged, report)) return;
    const bool synced = static_cast<monitor::State>(report.status) == monitor::State::kSynced;
    if (const auto stretch = coverage_.look(now, report, synced))
      writer_.cover(monitor::coverage_file(state_, name_), *stretch);
  }

  const ServiceContext& context_;
  std::filesystem::path state_;
  std::string name_;
  StatusChanges changes_;
  std::optional<records::GuestReport> logged_;  // Of the last round that was shown since the last tick.
  monitor::Coverage coverage_;
  monitor::EventWriter writer_{kMostBytes, kPaceOfCoverage};
};

}  // namespace

std::unique_ptr<Service> start_event_log(const ServiceContext& context) {
  return std::make_unique<EventLog>(context);
}

}  // namespace cotime::guest
