// Plays drawn moves, reverts and reboots of one VM among three hosts, on scripted time. Its reports come from
// the agent's Statistics. Each host's lines and verdicts, and the VM's own, are held against the true times.
#include <gtest/gtest.h>

#include <bit>
#include <deque>
#include <random>

#include "agent/statistics.h"
#include "storage/events/files.h"
#include "storage/events/history.h"
#include "storage/events/ledger.h"
#include "storage/events/status_changes.h"
#include "support/scratch_folder.h"

namespace cotime::events {
namespace {

using namespace std::chrono_literals;

constexpr Nanos kRound = 50ms;
constexpr Nanos kPlayBegins = 500'000h;  // By every system clock, which also gives the true times.
constexpr Nanos kSlack = kRound + 5 * kDatingError;

// What a daemon does for its logs.
class PlayedHost {
 public:
  PlayedHost(std::uint64_t timescale, Nanos ahead) : timescale_(timescale), ahead_(ahead) {}

  [[nodiscard]] Moment moment(Nanos utc) const {
    return {utc, HostTime{utc - kPlayBegins + ahead_}, timescale_, {1, kPlayBegins}};
  }
  [[nodiscard]] records::UtcOffset utc_offset() const { return {timescale_, kPlayBegins - ahead_}; }

  void admit(Nanos utc) {
    region = std::make_unique<transport::GuestRegion>();
    watch_ = Watch();
    record({.utc = utc, .is_arrival = true});
  }

  void poll(Nanos utc) {
    const GuestSnapshot snapshot = GuestSnapshot::at(*region, moment(utc));
    log(watch_.observe(snapshot), utc);
    if (snapshot.condition.report) record(snapshot.sample());
  }

  void let_go(Nanos utc) {
    const GuestSnapshot snapshot = GuestSnapshot::at(*region, moment(utc));
    log(watch_.region_gone(snapshot), utc);
    record({.utc = utc, .account = snapshot.sample().account, .boot = snapshot.now.boot, .has_left = true});
  }

  // The record is read with the machine's real clock and boot, of which it knows nothing.
  [[nodiscard]] History ask(const Period& period) const {
    return host_history(logs_.path(), "", "press", {period});
  }

  std::unique_ptr<transport::GuestRegion> region;
  Periods synced_here;

 private:
  [[nodiscard]] std::filesystem::path folder() const { return log_folder(logs_.path(), "press"); }

  void record(const GuestSample& sample) {
    extend(record_, sample);
    extend_record(record_file(folder()), {sample});
  }

  void log(std::vector<Fact> facts, Nanos utc) {
    if (facts.empty()) return;
    for (Fact& fact : facts) fact.incident.logged_utc = utc + Nanos{++facts_};
    std::vector<std::string> texts;
    for (const Incident& line : lines_for(facts, lines_, proved_in_last_pass(record_))) {
      nlohmann::json text = describe(lines_.emplace_back(line));
      text["logged_utc_ns"] = line.logged_utc.count();
      texts.push_back(text.dump());
    }
    if (!texts.empty()) append_events(folder(), texts, 1 << 20);
  }

  std::uint64_t timescale_;
  Nanos ahead_;
  ScratchFolder logs_{"/dev/shm"};
  Watch watch_;
  std::vector<Stretch> record_;
  std::vector<Incident> lines_;
  int facts_ = 0;
};

// All that a snapshot saves. Its counter stands still in a pause, and its system clock runs on.
struct PlayedVm {
  explicit PlayedVm(std::uint64_t boot) : statistics(boot << 8U, {}, {}) {
    statistics.report().period = kRound;
  }

  guest::Statistics statistics;
  clock::ClockModel model;
  RawTime counter{};
  records::GuestReport logged;
  std::vector<Stretch> record;
};

class MovingVm {
 public:
  explicit MovingVm(std::uint64_t seed) : random_(seed) {
    for (const Nanos ahead : {1000s, 2000s, 1003s}) hosts.emplace_back(hosts.size() + 1, ahead);
    host_ = &hosts.front();
    host_->admit(now);
    recover();
    for (int step = 0; step < 12; ++step) {
      run(pick({200ms, 300ms, 2s, 5s, 12s}));
      if (random_() % 3 == 0) saved_ = vm;
      const std::uint64_t kind = random_() % 8;
      if (kind == 0) {
        reboot();
      } else {
        move(kind < 3 && saved_);
      }
    }
    run(3s);
  }

  std::deque<PlayedHost> hosts;
  PlayedVm vm{1};
  Nanos now = kPlayBegins;
  Periods synced;
  Periods before_reboots;  // A reboot takes the report along, so it is dated from the daemon's last look.

 private:
  Nanos pick(std::initializer_list<Nanos> all) { return all.begin()[random_() % all.size()]; }

  // The daemon looks at least once a second, and may meet any round.
  void pass_a_round() {
    if (now >= next_poll_) {
      host_->poll(now + 1us);
      next_poll_ = now + pick({kRound, kRound, 300ms, kPollPeriod});
    }
    now += kRound;
  }

  // With an exchange, which puts the clock on the host's timescale.
  void answered_round(clock::Status status, bool has_utc = true) {
    pass_a_round();
    vm.counter += kRound;
    const Moment here = host_->moment(now);
    const clock::Line line{vm.counter, *here.reference, {clock::Rate::kOne}};
    const clock::ClockModel next{.target = line,
                                 .slew = line,
                                 .bound = {200ns, {clock::Rate::kOne / 1'000'000}},
                                 .ceiling = status,
                                 .epoch = here.timescale};
    const HostTime left = line.time - 150ns;
    vm.statistics.count_sample({.t1 = left, .t2 = vm.counter, .t3 = vm.counter - 300ns, .t4 = left});
    if (has_utc && (vm.statistics.wants_utc() || vm.model.epoch != next.epoch))
      vm.statistics.note_utc(host_->utc_offset());
    vm.statistics.count_round(std::exchange(vm.model, next), next, {}, {});
    report();
    if (status != clock::Status::kSynced) return;
    for (Periods* const periods : {&synced, &host_->synced_here}) periods->push_back({now, now + kRound});
  }

  // The clock goes on from where it stood, as it does while it waits for consent or for the daemon.
  void unanswered_round(clock::Disruption disruption) {
    pass_a_round();
    vm.counter += kRound;
    const clock::ClockModel before = unbounded(vm.model);
    vm.model = before;
    vm.model.slew = {vm.counter, clock::time_at(before, vm.counter), {clock::Rate::kOne}};
    vm.statistics.report().disruptions += disruption == clock::Disruption::kNone ? 0 : 1;
    vm.statistics.count_round(before, vm.model, {}, {.disruption = disruption});
    report();
  }

  // The VM's own log may be busy, and then misses all of a short stay.
  void report() {
    const records::GuestReport& report = vm.statistics.report();
    host_->region->dating.write(std::bit_cast<transport::DatingWords>(vm.statistics.dating()));
    host_->region->report.write(report);
    if (now < log_is_busy_until_) return;
    if (has_news(std::exchange(vm.logged, report), report) || now % kPollPeriod == 0s)
      extend(vm.record, GuestSample::of(report, host_->moment(now)));
  }

  void run(Nanos length) {
    for (const Nanos end = now + length; now < end;) answered_round(clock::Status::kSynced);
  }

  void recover() {
    answered_round(clock::Status::kHoldover, random_() % 4 != 0);
    answered_round(clock::Status::kHoldover);
  }

  void move(bool reverts) {
    pass_a_round();
    host_->let_go(now);
    now += pick({100ms, 700ms, 3s, 20s});
    host_ = &hosts[random_() % hosts.size()];
    host_->admit(now);
    if (reverts) vm = *saved_;
    log_is_busy_until_ = now + pick({0s, 900ms});
    unanswered_round(clock::Disruption::kMarker);
    for (const Nanos end = now + pick({0s, 0s, 1s, 4s}); now < end;)
      unanswered_round(clock::Disruption::kNone);
    recover();
  }

  void reboot() {
    pass_a_round();
    before_reboots.push_back({now - kPollPeriod - kSlack, now});
    std::vector<Stretch> record = std::move(vm.record);
    vm = PlayedVm(++boots_);
    vm.record = std::move(record);
    for (const Nanos end = now + pick({100ms, 400ms}); now < end;) pass_a_round();
    recover();
  }

  std::mt19937_64 random_;
  PlayedHost* host_ = nullptr;
  std::optional<PlayedVm> saved_;
  std::uint64_t boots_ = 1;
  Nanos next_poll_{};
  Nanos log_is_busy_until_{};
};

Nanos total_of(const Periods& periods) {
  Nanos total{};
  for (const Period& period : periods) total += period.until - period.since;
  return total;
}

Nanos shared_by(const Period& period, const Periods& others) {
  return total_of({period}) - total_of(without({period}, others));
}

std::string text_of(const Period& period) {
  return std::to_string((period.since - kPlayBegins) / 1ms) + " to " +
         std::to_string((period.until - kPlayBegins) / 1ms) + " ms";
}

// Returns how much is good. No time of `proved` may be bad.
Nanos check_verdicts(const Claims& claims, const MovingVm& play, const Periods& proved) {
  Nanos good{};
  for (const auto& [period, verdict, cause] : judge(claims, {kPlayBegins, play.now})) {
    if (verdict == Verdict::kGood) {
      good += total_of({period});
      EXPECT_LE(total_of(without({period}, merged(play.synced))), 2 * kDatingError)
          << "good " << text_of(period);
    } else if (verdict == Verdict::kBad) {
      EXPECT_LE(shared_by(period, proved), kSlack) << cause << " " << text_of(period);
    }
  }
  return good;
}

// A line ends where the VM was SYNCED again or left, and covers no time in which it was SYNCED on that host.
void check_lines(const std::vector<nlohmann::json>& lines, const MovingVm& play, const Periods& proved) {
  const Periods outside = without({{kPlayBegins, play.now}}, merged(play.synced));
  for (const nlohmann::json& line : lines) {
    if (line.at("length_ns").is_null()) continue;
    const Nanos began{line.at("began_utc_ns").get<std::int64_t>()};
    const Period period{began, began + Nanos{line.at("length_ns").get<std::int64_t>()}};
    EXPECT_LE(shared_by(period, proved), kSlack) << line << " " << text_of(period);
    if (is_absence(line.at("cause").get<std::string>())) continue;  // Its end may be the daemon's next look.
    EXPECT_TRUE(std::ranges::any_of(
        outside, [&](const Period& truth) { return std::chrono::abs(truth.until - period.until) <= kSlack; }))
        << line << " " << text_of(period);
  }
}

TEST(DrawnMoves, LeaveEveryLineAndVerdictAtItsTrueTime) {
  for (std::uint64_t seed = 0; seed < 100 && !HasFailure(); ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    const MovingVm play(seed);
    const auto watched = [&](const Periods& synced) {
      return without(merged(synced), merged(play.before_reboots));
    };
    Claims of_all_hosts;
    for (const PlayedHost& host : play.hosts) {
      SCOPED_TRACE(testing::Message() << "host " << host.utc_offset().timescale);
      History history = host.ask({kPlayBegins, play.now});
      check_lines(history.events, play, watched(host.synced_here));
      check_lines(host.ask({}).events, play, watched(host.synced_here));
      check_verdicts(history.claims["press"], play, watched(host.synced_here));
      std::ranges::move(history.claims["press"], std::back_inserter(of_all_hosts));
    }
    EXPECT_GT(check_verdicts(of_all_hosts, play, watched(play.synced)), total_of(play.synced) * 8 / 10);
    SCOPED_TRACE("the VM's own record");
    check_verdicts(claims_of(play.vm.record), play, {});
  }
}

}  // namespace
}  // namespace cotime::events
