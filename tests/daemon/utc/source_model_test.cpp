// Each set-up that the manual names, with a true offset for each clock, while its parts die, stall and
// restart.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "daemon/utc/source_chain.h"
#include "library/api/quality.h"
#include "library/api/translator.h"
#include "monitor/describe.h"
#include "tools/cli/cell_checks.h"

namespace cotime::utc::chain {
namespace {

using namespace std::chrono_literals;
using records::SourceProgram;
using records::SourceState;

constexpr Nanos kStep = 250ms;
constexpr Nanos kDriftInAStep = 5us;  // 20 ppm
constexpr Nanos kLimit = 2us;
constexpr Nanos kElsewhere = 3ms;  // How far the time server and the GPS receiver are from the grandmaster.

enum class Keeper { kPtp4l, kPhc2sys, kChronydOnCard, kChronydOnServer, kChronydOnGps, kNtpd };

struct Layout {
  const char* name;
  Keeper keeper;
  bool is_global = true;
  Nanos poll = 1s;
  long stated_us = 0;
  bool has_ptp4l = true;
  bool only_measures = false;
  bool is_timemasters = false;
  bool has_fallback = false;      // chronyd takes the server once the card is gone.
  bool has_idle_chronyd = false;  // With -x, and time_source = "ptp4l".
  Nanos pull{};                   // By a server that chronyd combines with the card.
};

constexpr auto kLayouts = std::to_array<Layout>({
    {"ptp4l alone", Keeper::kPtp4l},
    {"phc2sys", Keeper::kPhc2sys},
    {.name = "phc2sys beside chronyd -x", .keeper = Keeper::kPhc2sys, .has_idle_chronyd = true},
    {"chronyd on the card", Keeper::kChronydOnCard, true, 4s, 7},
    {"a precise chronyd on the card", Keeper::kChronydOnCard, true, 16s},
    {.name = "with a fallback", .keeper = Keeper::kChronydOnCard, .stated_us = 7, .has_fallback = true},
    {.name = "ntpshm", .keeper = Keeper::kChronydOnCard, .stated_us = 7, .only_measures = true},
    {.name = "timemaster", .keeper = Keeper::kChronydOnCard, .stated_us = 51, .is_timemasters = true},
    {.name = "timemaster that combines",
     .keeper = Keeper::kChronydOnCard,
     .is_global = false,
     .stated_us = 51,
     .is_timemasters = true,
     .pull = 400us},
    {"chronyd on a server, beside ptp4l", Keeper::kChronydOnServer, false, 1s, 5'123},
    {"one whose error looks like an age", Keeper::kChronydOnServer, false, 1s, 500},
    {"chronyd on a server", Keeper::kChronydOnServer, false, 1s, 5'123, false},
    {"a precise chronyd on GPS, beside ptp4l", Keeper::kChronydOnGps, false, 16s},
    {"ntpd beside ptp4l", Keeper::kNtpd, false, 16s, 5'123},
});

enum Part { kGrandmaster, kServer, kPtp4l, kKeeper, kCardReading, kDaemon, kStandby, kDeputy, kParts };

struct Fault {
  Part part = kParts;
  Nanos from{};
  Nanos length{};
  bool stalls = false;  // It keeps its memory and its socket.
};

struct Process {
  host::SourceJudge judge;
  host::TimeDaemon kernel{};
  host::SourceAnswer answer{};
  Nanos asked{};
};

class Host {
 public:
  Host(const Layout& layout, std::vector<Fault> faults) : layout_(layout), faults_(std::move(faults)) {}

  void step() {
    now += kStep;
    move_clocks();
    for (const Fault& fault : faults_) {
      if (fault.stalls || now != fault.from + fault.length) continue;
      if (fault.part == kDaemon || fault.part == kStandby) processes_[fault.part - kDaemon] = fresh_process();
      if (fault.part == kDeputy) syncs_ = {};
    }
    for (const Part part : {kDaemon, kStandby}) {
      if (runs(part) && now / kStep % 2 == part - kDaemon) ask(processes_[part - kDaemon]);
    }
    Process& serving = processes_[runs(kDaemon) ? 0 : 1];
    word_ = word_.after(serving.answer, HostTime{now}, 20);
    const records::Translation translation{.segment = {.until = HostTime{now}, .calendar = {37s}},
                                           .limit = records::SteeringLimit::kInForce,
                                           .steering_limit_ppm = 20,
                                           .standing = word_.standing(watch_.word(discipline(), kStep)),
                                           .source = word_.source,
                                           .quality = word_.quality};
    standing = clock::standing_at(translation, HostTime{now});
    quality = clock::quality_of(standing, translation.quality, 0, limit.count());
  }

  [[nodiscard]] bool is_healthy() const {
    nlohmann::json clock = monitor::describe(standing);
    clock["quality"] = monitor::describe(quality);
    return !cli::any_broken(cli::check_cell(
        {{"daemon", {{"may_change_epoch", true}}}, {"host_clock", clock}, {"translation_error_ns", 500}}));
  }

  // The grandmaster, or whatever else the system clock is meant to follow just now.
  [[nodiscard]] Nanos own_source() const { return is_on_card() ? 0ns : kElsewhere; }

  Nanos now = 1000s;
  Nanos system{};  // Ahead of the grandmaster.
  Nanos limit = kLimit;
  Nanos swing{};  // Of ptp4l's servo.
  cotime_standing standing{};
  cotime_quality quality{};

 private:
  [[nodiscard]] const Fault* fault_of(Part part, Nanos at) const {
    const auto found = std::ranges::find_if(faults_, [&](const Fault& each) {
      return each.part == part && each.from <= at && at < each.from + each.length;
    });
    return found == faults_.end() ? nullptr : &*found;
  }
  [[nodiscard]] bool runs(Part part) const { return fault_of(part, now) == nullptr; }
  [[nodiscard]] bool is_missed(Part part, Nanos after) const {
    return !runs(part) && fault_of(part, now - after) != nullptr;
  }
  [[nodiscard]] SourceState absence_of(Part part) const {
    return fault_of(part, now)->stalls ? SourceState::kSilent : SourceState::kUnreachable;
  }
  [[nodiscard]] Process fresh_process() const { return {host::SourceJudge{layout_.has_idle_chronyd}}; }

  [[nodiscard]] bool is_on_card() const {
    return layout_.keeper <= Keeper::kChronydOnCard && !(layout_.has_fallback && is_missed(kCardReading, 8s));
  }

  void move_clocks() {
    const bool is_locked = runs(kGrandmaster) && runs(kPtp4l);
    card_ = is_locked ? 20ns + swing : card_ + kDriftInAStep;
    if (is_locked && now % 1s == 0s) last_sync_ = now;
    // Only a fallback is set up to lose the card, since chronyd takes eight polls to miss it.
    bool is_kept =
        runs(kKeeper) && (is_on_card() ? !layout_.has_fallback || runs(kCardReading) : runs(kServer));
    if (layout_.keeper == Keeper::kPtp4l) is_kept = is_locked;
    if (layout_.keeper == Keeper::kChronydOnGps) is_kept = runs(kKeeper);
    if (layout_.only_measures) is_kept = is_kept && is_locked;
    system = !is_kept ? system + kDriftInAStep : is_on_card() ? card_ + layout_.pull : kElsewhere;
    if (is_kept && (now % layout_.poll == 0s || written_ == 0s)) written_ = now;
  }

  [[nodiscard]] platform::SystemClock::Discipline discipline() const {
    const long growth = 500 * (now / 1s - written_ / 1s);
    const int status = layout_.keeper == Keeper::kNtpd ? STA_PLL : 0;
    return {TIME_OK, {.maxerror = layout_.stated_us + growth, .esterror = 1, .status = status}};
  }

  [[nodiscard]] std::optional<host::ChronyReport> chronyds_report() const {
    const host::ChronyReport on_server{
        .source = {SourceState::kFollowing, SourceProgram::kChronyd, 0x7F000001, 2},
        .has_history = 1,
        .root_distance = 5ms};
    if (layout_.has_idle_chronyd) return on_server;
    if (layout_.keeper < Keeper::kChronydOnCard || layout_.keeper == Keeper::kNtpd) return std::nullopt;
    if (!runs(kKeeper)) return {{{absence_of(kKeeper), SourceProgram::kChronyd}}};
    if (!is_on_card() && layout_.keeper != Keeper::kChronydOnGps)
      return is_missed(kServer, 8s) ? host::ChronyReport{{SourceState::kLost, SourceProgram::kChronyd}}
                                    : on_server;
    const std::uint64_t name = is_on_card() ? 0x50545030 : 0x47505300;  // "PTP0" and "GPS"
    return {{.source = {SourceState::kFollowing, SourceProgram::kChronyd, name, 1, layout_.pull + 5ns},
             .is_reference_clock = true}};
  }

  [[nodiscard]] host::PtpAnswer ptp4ls_answer() {
    if (!runs(kPtp4l)) return {{absence_of(kPtp4l), SourceProgram::kPtp4l}};
    if (is_missed(kGrandmaster, 6s)) return {{SourceState::kLost, SourceProgram::kPtp4l}};
    const SourceState state =
        syncs_.judge({.source = {.id = 0xABC}, .last_sync = last_sync_.count(), .sync_interval = 1s}, now);
    return {{state, SourceProgram::kPtp4l, 0xABC, 6, 20ns + swing}, 0x21, layout_.only_measures ? 1U : 0U};
  }

  // A question waits while the deputy is away.
  void ask(Process& process) {
    if (!runs(kDeputy)) return;
    host::Links links{process.kernel.word(discipline(), now - std::exchange(process.asked, now)),
                      chronyds_report()};
    links.is_timemasters = layout_.is_timemasters && links.chronyd && links.chronyd->is_reference_clock;
    if (layout_.is_timemasters ? links.is_timemasters : layout_.has_ptp4l) links.ptp4l = ptp4ls_answer();
    process.answer = process.judge.judge(links, now);
    process.answer.number = 1;
    process.answer.source.heard = HostTime{now};
  }

  Layout layout_;
  std::vector<Fault> faults_;
  Nanos card_{};
  Nanos last_sync_{};
  Nanos written_{};
  host::SyncWatch syncs_;
  host::TimeDaemon watch_;
  std::array<Process, 2> processes_{fresh_process(), fresh_process()};
  host::SourceWord word_ = host::SourceWord::at_boot();
};

constexpr Nanos kFaultAt = 1032s;
constexpr Nanos kEnd = 1075s;

std::vector<Fault> faults_of(std::initializer_list<Part> parts, std::initializer_list<Nanos> lengths,
                             Nanos from) {
  std::vector<Fault> faults;
  for (const Part part : parts) {
    for (const Nanos length : lengths) {
      for (const bool stalls : {false, true}) faults.push_back({part, from, length, stalls});
    }
  }
  return faults;
}

std::string name_of(const Layout& layout, const Fault& fault) {
  return fmt::format("{}: part {} {} at {} for {}", layout.name, int{fault.part},
                     fault.stalls ? "stalls" : "dies", real(fault.from) / 1e9, real(fault.length) / 1e9);
}

void check_claims(Host host, Nanos limit = kLimit) {
  host.limit = limit;
  Nanos fitted{};
  Nanos was_near{};
  while (host.now < kEnd) {
    host.step();
    if (std::chrono::abs(host.system) <= host.limit) fitted = host.now;
    if (std::chrono::abs(host.system - host.own_source()) <= records::kNearItsSource) was_near = host.now;
    if (host.now - fitted > 10s) {
      ASSERT_NE(host.quality.smp_synch, COTIME_SMP_SYNCH_GLOBAL) << real(host.now);
    }
    if (host.now - was_near > 10s && host.now % 1s == 0s) {
      ASSERT_FALSE(host.is_healthy()) << real(host.now);
    }
  }
}

TEST(SourceModel, GlobalOrHealthyMeansThatTheTrueErrorFittedWithinTheLast10s) {
  for (const Layout& layout : kLayouts) {
    for (const Fault& fault :
         faults_of({kGrandmaster, kServer, kPtp4l, kKeeper, kCardReading}, {20s, 1h}, kFaultAt)) {
      SCOPED_TRACE(name_of(layout, fault));
      for (const Nanos limit : {kLimit, Nanos{50us}, Nanos{150us}}) check_claims({layout, {fault}}, limit);
      for (const Fault& own : faults_of({kDaemon, kDeputy}, {1s}, kFaultAt + 12s)) {
        SCOPED_TRACE(name_of(layout, own));
        check_claims({layout, {fault, own}});
      }
    }
  }
}

TEST(SourceModel, NoSingleFaultOfCotimesChangesTheAnswer) {
  for (const Layout& layout : kLayouts) {
    for (Nanos from = kFaultAt; from < kFaultAt + 1s; from += kStep) {
      std::vector<Fault> faults = faults_of({kDaemon, kStandby}, {250ms, 5s, 20s}, from);
      std::ranges::copy(faults_of({kDeputy}, {250ms, 1s}, from), std::back_inserter(faults));
      for (const Fault& fault : faults) {
        Host sound(layout, {});
        for (Host struck(layout, {fault}); sound.now < kEnd;) {
          sound.step();
          struck.step();
          if (sound.now < kFaultAt) continue;
          ASSERT_EQ(sound.quality.smp_synch == COTIME_SMP_SYNCH_GLOBAL, layout.is_global) << layout.name;
          const auto told = [](const Host& host) {
            return std::tuple{host.quality.smp_synch, host.quality.grandmaster, host.standing.source.state,
                              host.standing.synchronized};
          };
          ASSERT_EQ(told(struck), told(sound)) << name_of(layout, fault) << " at " << real(sound.now);
        }
      }
    }
  }
}

TEST(SourceModel, AFailoverStopsOnlyAPublisherWhoseErrorNoLongerFits) {
  for (const Layout& layout : kLayouts) {
    if (!layout.is_global || layout.only_measures) continue;
    for (const Nanos limit : {kLimit, Nanos{300us}}) {
      Host host(layout, {{kGrandmaster, kFaultAt, 9s}, {kDaemon, kFaultAt + 7s, 1s, true}});
      host.limit = limit;
      bool was_lost = false;
      bool has_stopped = false;
      while (host.now < kEnd) {
        host.step();
        was_lost |= host.standing.source.state == COTIME_SOURCE_LOST;
        has_stopped |= host.now > kFaultAt && host.quality.smp_synch != COTIME_SMP_SYNCH_GLOBAL;
      }
      EXPECT_TRUE(was_lost) << layout.name;
      EXPECT_EQ(has_stopped, limit == kLimit) << layout.name;
    }
  }
}

TEST(SourceModel, AHoldoverEndsAfter8sWhateverTheLimit) {
  Host host(kLayouts[1], {{kGrandmaster, kFaultAt, 1h}});
  host.limit = 1s;
  while (host.now < kFaultAt + 6s + 8s + 1s) host.step();
  EXPECT_EQ(host.quality.smp_synch, COTIME_SMP_SYNCH_NONE);
}

TEST(SourceModel, AnOffsetIsRememberedFor8sWhicheverProcessSawIt) {
  for (const Fault& fault : faults_of({kDaemon}, {500ms, 3s}, kFaultAt)) {
    for (const Nanos swings_at : {kFaultAt - 2s, kFaultAt}) {
      Host host(kLayouts[1], {fault});
      while (host.now < swings_at + 20s) {
        host.swing = host.now >= swings_at && host.now < swings_at + 1s ? 5us : 0us;
        host.step();
        if (host.now > swings_at + 1s && host.now < swings_at + 8s) {
          ASSERT_GT(host.quality.unproved_error_ns, 5000) << name_of(kLayouts[1], fault);
        }
      }
      EXPECT_EQ(host.quality.smp_synch, COTIME_SMP_SYNCH_GLOBAL);
    }
  }
}

TEST(SourceModel, ACopyOfACardThatFollowsNothingIsNotSynchronized) {
  for (const Layout& layout : kLayouts) {
    if (!layout.is_global) continue;
    Host host(layout, {{kGrandmaster, kFaultAt, 1h}, {kDaemon, kFaultAt + 20s, 1s}});
    while (host.now < kEnd) {
      host.step();
      if (host.now == kFaultAt) {
        ASSERT_EQ(host.standing.synchronized, 1) << layout.name;
      }
      if (host.now > kFaultAt + 10s) {
        ASSERT_EQ(host.standing.synchronized, 0) << layout.name;
      }
    }
  }
}

TEST(SourceModel, AChronydOnAServerNamesNoGrandmasterAndOwnsUpToItsRootDistance) {
  for (Host host : {Host(kLayouts[9], {}), Host(kLayouts[5], {{kCardReading, kFaultAt, 1h}})}) {
    while (host.now < kEnd) host.step();
    EXPECT_EQ(host.quality.grandmaster, 0);
    EXPECT_EQ(host.quality.unproved_error_ns, 5'000'000);
    EXPECT_TRUE(host.is_healthy());
  }
}

}  // namespace
}  // namespace cotime::utc::chain
