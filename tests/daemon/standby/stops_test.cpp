// Stops the daemon or its standby at each place of a tick, lets something happen meanwhile, and has it go on.
//
// Of a run of places that differ only in the word of a copy, or the turn of a loop, a few are tried.
// COTIME_WIDE_SEARCH=1 tries every word, with more lengths of a stop, and draws more histories.
#include <fmt/format.h>
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>
#include <sys/wait.h>
#include <unistd.h>

#include <map>
#include <random>
#include <thread>

#include "daemon/standby/stepped_host.h"
#include "protocol/transport/deadline_store.h"
#include "support/access_trap.h"
#include "support/known_bug.h"

namespace cotime::stepped {
namespace {

using namespace std::chrono_literals;
using host::Role;
using rounds::kTick;

const bool kWide = std::getenv("COTIME_WIDE_SEARCH") != nullptr;

const Settings kRaw;
const Settings kTai{"tai", 10};

// A hold-down, and the looks of the daemon's main thread that end it.
constexpr Nanos kTroubleLasts = host::kHoldDown + 4 * kTick;

struct Story {
  std::string name;
  std::function<void(Host&)> tell;  // From the stop on.
};

class Sieve {
 public:
  [[nodiscard]] bool passes(const Thread::Place& place) {
    const int turns_of_a_loop = kWide ? 8 : 2;
    constexpr std::uintptr_t kPiece = 16;
    constexpr std::uintptr_t kPage = 4096;
    constexpr std::uintptr_t kHead = 32;  // The words of a translation page that are not copies.
    constexpr std::uintptr_t kWordsApart = 128;
    // Through the words of a copy, one instruction or a few go by even strides.
    const auto stride = [&](std::uintptr_t& last) {
      return std::exchange(last, place.address) - place.address;
    };
    const std::uintptr_t own = stride(last_addresses_[place.instruction]);
    const std::uintptr_t any = stride(last_address_);
    const bool even = std::exchange(last_stride_, any) == any && (any == kPiece || -any == kPiece);
    const bool copies = even || (own == sizeof(std::uint64_t) && place.address % kPage >= kHead);
    if (!kWide && copies && place.address % kWordsApart != 0) return false;
    return ++visits_[{place.instruction, place.address}] <= turns_of_a_loop;
  }

 private:
  std::uintptr_t last_address_ = 0;
  std::uintptr_t last_stride_ = 0;
  std::map<std::uintptr_t, std::uintptr_t> last_addresses_;  // By instruction.
  std::map<std::pair<std::uintptr_t, std::uintptr_t>, int> visits_;
};

class Stops : public testing::Test {
 protected:
  static void SetUpTestSuite() {
    static_cast<void>(host::measured_tick_scale());  // By the real clocks.
    spdlog::set_level(spdlog::level::off);
  }

  // Both processes then run.
  Host& boot(const Settings& settings) {
    Host& host = host_.emplace(settings, [this](const std::string& promise) { complain(promise); });
    host.run_for(4 * kTick);
    host.start_standby();
    host.run_for(2 * kTick);
    host.recover();
    return host;
  }

  // Tells each story from each place that the process comes to within `span`.
  void from_each_place(Role role, Nanos span, const std::vector<Story>& stories) {
    Sieve sieve;
    std::map<std::string, int> broken;
    int places = 0;
    int tried = 0;
    for (const Nanos end = host_->clocks().now() + span; host_->step_until(end, role); ++places) {
      if (!sieve.passes(host_->place())) continue;
      ++tried;
      for (const Story& story : stories) {
        const std::string how = fmt::format("it was stopped at place {}, if {}", places, story.name);
        if (holds_in_a_fork(story, broken[story.name] == 0 ? how : "")) continue;
        ++broken[story.name];
        if (GTEST_FLAG_GET(fail_fast)) FAIL();
      }
    }
    for (const auto& [name, count] : broken) EXPECT_EQ(count, 0) << "places break a promise, if " << name;
    EXPECT_GT(tried, 20);
    fmt::print("{} histories, from {} of {} places\n", tried * std::ssize(stories), tried, places);
  }

  // It prints the first promise that is broken, if there is an `explanation`.
  bool holds_in_a_fork(const Story& story, const std::string& explanation) {
    static_cast<void>(std::fflush(stdout));
    if (::fork() == 0) {
      forked_ = true;
      explanation_ = explanation;
      stopped_at_ = host_->clocks().now();
      story.tell(*host_);
      ::_exit(0);
    }
    int status = 0;
    ::wait(&status);
    host_->clocks().go_to(host_->clocks().now());  // The counter's file was shared with the fork.
    return status == 0;
  }

  std::string explanation_;

 private:
  void complain(const std::string& promise) {
    if (!forked_) {
      ADD_FAILURE() << promise << ", with no stop";
      return;
    }
    if (!explanation_.empty())
      fmt::print("broken: {}, {:.3f} ms after {}\n", promise, real(host_->clocks().now() - stopped_at_) / 1e6,
                 explanation_);
    static_cast<void>(std::fflush(stdout));
    ::_exit(1);
  }

  OwnSequences own_sequences_;
  std::optional<Host> host_;
  bool forked_ = false;
  Nanos stopped_at_{};
};

void tell_guests(Host& host, void (Witness::*expect)()) {
  for (Witness& guest : host.guests()) (guest.*expect)();
}

void expect_tai(Host& host) { tell_guests(host, &Witness::expect_tai); }

// If the standby is the one to be stopped, it is serving since the daemon was stopped between two turns.
// The daemon goes on at that very moment.
void swap_over(Host& host, Role role, HoldUp kind = HoldUp::kSeenByKernel) {
  host.stop(role, kind);
  if (role == Role::kStandby) host.go_on(Role::kDaemon);
}

void leave_to_standby(Host& host) {
  host.stop(Role::kDaemon);
  host.run_for(3 * kTick);
}

Story pause(Role role, Nanos time) {
  return {fmt::format("it goes on after {} us", time / 1us), [=](Host& host) {
            swap_over(host, role);
            host.run_for(time);
            host.go_on(role);
            host.recover();
          }};
}

// The other process has `seen_for` to find the step.
Story step(Role role, Nanos after, Nanos by, Nanos seen_for, HoldUp kind = HoldUp::kSeenByKernel) {
  return {fmt::format("the clock steps by {} ms after {} us, and it goes on {} us later", by / 1ms,
                      after / 1us, seen_for / 1us),
          [=](Host& host) {
            swap_over(host, role, kind);
            host.run_for(after);
            host.clocks().step(by);
            host.run_for(seen_for);
            if (seen_for > kTick) tell_guests(host, &Witness::expect_alarm);
            host.go_on(role);
            host.run_for(kTick);
            tell_guests(host, &Witness::expect_alarm);
            host.recover();
          }};
}

enum class Notes : bool { kKept, kDeleted };

// The standby is stopped, and goes on once the new daemon serves.
Story restart(const Settings& settings, Notes notes, Nanos step_by = {}) {
  return {fmt::format("a daemon starts on {} with {} ppm and {} notes, and the clock steps by {} ms",
                      settings.reference, settings.steering_limit_ppm, notes == Notes::kKept ? "the" : "no",
                      step_by / 1ms),
          [=](Host& host) {
            host.stop(Role::kStandby);
            if (notes == Notes::kDeleted) host.delete_notes();
            host.start_daemon(settings);
            host.run_for(kTick);
            if (step_by != 0ns) host.clocks().step(step_by);
            host.recover();
            host.go_on(Role::kStandby);
            host.recover();
          }};
}

TEST_F(Stops, OfTheDaemonCostNoStampItsTai) {
  expect_tai(boot(kRaw));
  std::vector<Story> stories{{"only that thread is stopped",
                              [](Host& host) {
                                host.stop_thread(HoldUp::kSeenByKernel);
                                host.run_for(30ms);
                                host.go_on(Role::kDaemon);
                                host.recover();
                              }},
                             {"it is killed, and the next one starts at once",
                              [](Host& host) {
                                host.start_daemon(kRaw);
                                host.recover();
                              }},
                             {"it is killed, and the next one starts after two ticks", [](Host& host) {
                                host.kill(Role::kDaemon);
                                host.run_for(2 * kTick);
                                host.start_daemon(kRaw);
                                host.recover();
                              }}};
  for (const Nanos time : {1ms, 3ms, 9ms, 30ms}) stories.push_back(pause(Role::kDaemon, time));
  for (Nanos time = 250us; kWide && time < 3 * kTick; time += 500us)
    stories.push_back(pause(Role::kDaemon, time));
  from_each_place(Role::kDaemon, kTick, stories);
}

TEST_F(Stops, OfAServingStandbyCostNoStampItsTaiIfTheDaemonIsBack) {
  Host& host = boot(kRaw);
  expect_tai(host);
  leave_to_standby(host);
  from_each_place(Role::kStandby, kTick, {pause(Role::kStandby, 3ms), pause(Role::kStandby, 30ms)});
}

TEST_F(Stops, OfTheDaemonHideNoStepOfTheSystemClock) {
  boot(kRaw);
  from_each_place(Role::kDaemon, kTick,
                  {step(Role::kDaemon, 0ms, -1s, 0ms), step(Role::kDaemon, 1ms, 1s, 30ms)});
}

TEST_F(Stops, OfTheStandbyHideNoStepOfTheSystemClock) {
  leave_to_standby(boot(kRaw));
  from_each_place(Role::kStandby, kTick, {step(Role::kStandby, 1ms, -1s, 30ms)});
}

TEST_F(Stops, ThatTheKernelCannotSeeHideNoStepOfTheSystemClock) {
  boot(kRaw);
  from_each_place(Role::kDaemon, kTick,
                  {step(Role::kDaemon, 1ms, 1s, 30ms, HoldUp::kUnseen),
                   step(Role::kDaemon, 1ms, 1s, 30ms + kTick, HoldUp::kUnseen)});
}

TEST_F(Stops, ThatTheKernelCannotSeeCostNoStampItsTai) {
  Host& host = boot(kRaw);
  expect_tai(host);
  const Story stall{"stall", [](Host& later) {
                      later.stop(Role::kDaemon, HoldUp::kUnseen);
                      later.run_for(30ms + kTick);
                      later.go_on(Role::kDaemon);
                      later.recover();
                    }};
  bool holds = true;
  for (const Nanos end = host.clocks().now() + kTick; holds && host.step_until(end, Role::kDaemon);)
    holds = holds_in_a_fork(stall, "the hypervisor stalled the daemon");
  known_bug("unseen-stall-takes-a-stamps-tai", holds);
}

TEST_F(Stops, OfTheDaemonHideNoStepOfTheReference) {
  boot(kTai);
  from_each_place(Role::kDaemon, kTick,
                  {step(Role::kDaemon, 0ms, 5ms, 0ms), step(Role::kDaemon, 20ms, -900ms, 0ms),
                   step(Role::kDaemon, 0ms, -900ms, 2 * kTick)});
}

TEST_F(Stops, OfTheStandbyHideNoStepOfTheReference) {
  leave_to_standby(boot(kTai));
  from_each_place(Role::kStandby, kTick,
                  {step(Role::kStandby, 20ms, -900ms, 0ms), step(Role::kStandby, 0ms, -900ms, 2 * kTick),
                   step(Role::kStandby, 0ms, -900ms, kTroubleLasts + 2 * kTick)});
}

TEST_F(Stops, OfTheStandbyOutlastARestartOnAnotherReference) {
  leave_to_standby(boot(kTai));
  from_each_place(
      Role::kStandby, kTick,
      {restart(kRaw, Notes::kKept), restart(kRaw, Notes::kDeleted), restart(kRaw, Notes::kDeleted, -900ms)});
}

TEST_F(Stops, OfTheStandbyOutlastARestartOnTheSameReference) {
  leave_to_standby(boot(kTai));
  from_each_place(Role::kStandby, kTick,
                  {restart({"tai", 1}, Notes::kKept, -900ms), restart({"tai", 100}, Notes::kDeleted),
                   restart(kTai, Notes::kDeleted, -900ms)});
}

TEST_F(Stops, OfTheStandbyOutlastTheLossOfTheNotesAndAStepOfTheSystemClock) {
  leave_to_standby(boot(kRaw));
  from_each_place(Role::kStandby, kTick,
                  {restart(kRaw, Notes::kDeleted, 1s), restart({"raw", 1000}, Notes::kKept, 1s)});
}

// The standby has the old notes, so nothing can dismiss it.
TEST_F(Stops, OfADaemonThatIsChangingTheReferenceLetNoOldTimeThrough) {
  Host& host = boot(kTai);
  leave_to_standby(host);
  host.delete_notes();
  host.start_daemon(kRaw);
  from_each_place(Role::kDaemon, 1ms, {pause(Role::kDaemon, 2 * kTick)});
}

// The time is 0 before the stop, and again after the standby's alarm.
TEST_F(Stops, OfADaemonThatGivesTheFirstTimeLetNoneFollowAnAlarm) {
  boot(kTai).warn_guests();
  from_each_place(Role::kDaemon, kTick, {step(Role::kDaemon, 0ms, -900ms, 2 * kTick)});
}

// Neither learns of the other's troubles.
TEST_F(Stops, OfADaemonWithOtherNotesLetNoOldTimeFollowTheStandbysAlarm) {
  Host& host = boot(kTai);
  host.delete_notes();
  host.start_daemon(kTai);
  host.recover();
  host.stop(Role::kStandby);
  host.warn_guests();
  const Story seen = step(Role::kDaemon, 0ms, -900ms, 2 * kTick);
  from_each_place(Role::kDaemon, kTick, {{seen.name, [&](Host& later) {
                                            later.go_on(Role::kStandby);
                                            seen.tell(later);
                                          }}});
}

TEST_F(Stops, OfAStandbyWithOtherNotesLetNoExchangeFollowTheDaemonsAlarm) {
  leave_to_standby(boot(kTai));
  from_each_place(Role::kStandby, kTick,
                  {{"a daemon starts with no notes, and cannot read the reference", [](Host& host) {
                      host.stop(Role::kStandby);
                      host.delete_notes();
                      host.start_daemon(kTai);
                      host.clocks().fail_once();
                      host.run_for(kTick);
                      tell_guests(host, &Witness::expect_silence);
                      host.go_on(Role::kStandby);
                      host.run_for(4 * kTick);
                    }}});
}

// Both processes then write the pages, each from a model of its own. With a limit, a segment is long.
void lose_notes_beside_a_standby(Host& host) {
  host.run_for(100ms);
  leave_to_standby(host);
  tell_guests(host, &Witness::expect_tai_of_the_past);
  host.delete_notes();
  host.start_daemon(host.settings());
}

TEST_F(Stops, OfAStandbyWithOtherNotesTakeTaiFromNoEarlierStamp) {
  lose_notes_beside_a_standby(boot({"raw", 10}));
  from_each_place(Role::kStandby, 2 * kTick, {pause(Role::kStandby, kTick)});
}

TEST_F(Stops, OfADaemonWithNewNotesTakeTaiFromNoEarlierStamp) {
  lose_notes_beside_a_standby(boot({"raw", 10}));
  from_each_place(Role::kDaemon, 2 * kTick, {pause(Role::kDaemon, kTick)});
}

// The standby finds the step first.
TEST_F(Stops, OfAStandbyThatLacksAGuestKeepNoAlarmFromIt) {
  Host& host = boot(kTai);
  host.start_standby(1);
  host.run_for(2 * kTick);
  host.stop(Role::kDaemon);
  host.clocks().step(5ms);
  from_each_place(Role::kStandby, 2 * kTick, {{"the daemon goes on", [](Host& later) {
                                                 swap_over(later, Role::kStandby);
                                                 later.run_for(kTick);
                                                 tell_guests(later, &Witness::expect_alarm);
                                                 later.go_on(Role::kStandby);
                                                 later.recover();
                                               }}});
}

TEST_F(Stops, OfADaemonThatStartsWithNoEvidenceHideNoStepOfTheReference) {
  Host& host = boot(kTai);
  host.kill(Role::kStandby);
  host.delete_notes();
  host.start_daemon(kTai);
  from_each_place(Role::kDaemon, 1ms, {{"the reference steps", [](Host& later) {
                                          later.clocks().step(-900ms);
                                          later.recover();
                                        }}});
}

TEST_F(Stops, OfADaemonThatIsStartingCostNoStampItsTai) {
  Host& host = boot(kTai);
  expect_tai(host);
  leave_to_standby(host);
  host.start_daemon(kTai);
  from_each_place(Role::kDaemon, 1ms, {pause(Role::kDaemon, 3ms), pause(Role::kDaemon, 30ms)});
}

TEST_F(Stops, InAnAlarmLeaveNoGuestUntold) {
  boot(kTai).clocks().step(-900ms);
  from_each_place(Role::kDaemon, kTick, {{"it never goes on", [](Host& host) {
                                            host.stop(Role::kDaemon);
                                            host.run_for(kTick);
                                            tell_guests(host, &Witness::expect_alarm);
                                            tell_guests(host, &Witness::expect_silence);
                                            host.run_for(2 * kTroubleLasts);
                                            host.expect_trouble();
                                          }}});
}

// The standby is raising an alarm. Meanwhile the daemon ends that trouble, and another alarm comes.
TEST_F(Stops, InAnAlarmSpoilNoLaterOne) {
  Host& host = boot(kTai);
  leave_to_standby(host);
  host.clocks().step(5ms);
  const auto then = [](const Settings& settings) {
    return Story{"a daemon starts on " + settings.reference + " and has an alarm of its own",
                 [=](Host& later) {
                   later.stop(Role::kStandby);
                   later.start_daemon(settings);
                   later.recover();
                   later.clocks().fail_once();
                   later.run_for(kTick);
                   later.go_on(Role::kStandby);
                   later.run_for(kTick);
                 }};
  };
  from_each_place(Role::kStandby, kTick, {then(kTai), then(kRaw)});
}

// Its proof must begin again, so it cannot tell what the reference has done since the daemon's last check.
TEST_F(Stops, ThroughAWholeTroubleLeaveAStandbyUnfitWithoutADaemon) {
  boot(kTai);
  from_each_place(Role::kStandby, kTick,
                  {{"the daemon ends a trouble and dies, and the reference steps", [](Host& host) {
                      host.stop(Role::kStandby);
                      host.clocks().fail_once();
                      host.recover();
                      host.kill(Role::kDaemon);
                      host.clocks().step(-900ms);
                      host.go_on(Role::kStandby);
                      host.run_for(kTroubleLasts);
                      host.start_daemon(kTai);
                      host.run_for(kTick);
                      tell_guests(host, &Witness::expect_alarm);
                    }}});
}

// Guests have been told the new limit, which the standby's watch does not know.
TEST_F(Stops, OfTheStandbyDoNotOutlastItsDismissal) {
  leave_to_standby(boot(kTai));
  from_each_place(Role::kStandby, kTick,
                  {{"a daemon lowers the limit and dies, and the reference breaks it", [](Host& host) {
                      host.stop(Role::kStandby);
                      host.start_daemon({"tai", 1});
                      host.recover();
                      host.kill(Role::kDaemon);
                      host.clocks().bend(8);
                      host.go_on(Role::kStandby);
                      host.run_for(kTick);
                      tell_guests(host, &Witness::expect_silence);
                      host.run_for(5 * kTick);
                    }}});
}

TEST_F(Stops, AreNotNeededForTheStandbyToAnswerWhatASlowDaemonMisses) {
  Host& host = boot(kRaw);
  expect_tai(host);
  host.run_for(kTroubleLasts);
  EXPECT_EQ(host.duty().standby_ticks, 0U);
  const Story slow{"slow", [](Host& later) {
                     later.slow_daemon();
                     later.recover();
                   }};
  EXPECT_TRUE(holds_in_a_fork(slow, "the daemon was slowed"));
}

// Its own hold-down counts only while a daemon runs.
TEST_F(Stops, ThroughAWholeTroubleKeepAStandbyFromSayingThatItIsReady) {
  Host& host = boot(kTai);
  host.stop(Role::kStandby);
  host.clocks().fail_once();
  host.recover();
  host.kill(Role::kDaemon);
  host.go_on(Role::kStandby);
  host.run_for(2 * kTroubleLasts);
  EXPECT_GT(host.duty().standby_silent, 2 * kTroubleLasts);
}

// Several faults, so that both processes may be stopped at once, each at a place of its own.
class DrawnFaults {
 public:
  DrawnFaults(Host& host, std::uint32_t seed) : host_(host), random_(seed), settings_(host.settings()) {}

  void tell(std::string& told) {
    const Nanos began = host_.clocks().now();
    for (int fault = 0; fault < 12; ++fault) {
      const std::string done = act();
      told += fmt::format("\n  {:.3f} ms: {}", real(host_.clocks().now() - began) / 1e6, done);
      host_.run_for(one_of<Nanos>({0us, 0us, 300us, 3ms, kTick, 3 * kTick, kTroubleLasts}));
    }
    host_.go_on(Role::kStandby);
    host_.go_on(Role::kDaemon);
    host_.run_for(kTick);
    host_.start_daemon(host_.settings());
    host_.recover();
  }

 private:
  template <class T>
  T one_of(std::initializer_list<T> choices) {
    return choices.begin()[random_() % choices.size()];
  }

  // Gives what it has done.
  std::string act() {
    const Role role = one_of({Role::kDaemon, Role::kStandby});
    const std::string who = role == Role::kDaemon ? "the daemon " : "the standby ";
    switch (random_() % 12) {
      case 0: {
        if (host_.clocks().harmed_at()) return "nothing";
        const auto by = one_of<Nanos>({-900ms, 900ms});
        host_.clocks().step(by);
        return fmt::format("the clock steps by {} ms", by / 1ms);
      }
      case 1:
        host_.clocks().fail_once();
        return "a read of the reference fails";
      case 2:
        host_.kill(role);
        return who + "is killed";
      case 3:
        return restart_daemon();
      case 4:
        if (!host_.daemon_can_brief()) return "nothing";
        host_.start_standby();
        return "a standby starts";
      case 5:
      case 6:
      case 7:
        host_.go_on(role);
        return who + "goes on";
      default:
        return who + stop(role);
    }
  }

  std::string restart_daemon() {
    const bool deletes = random_() % 4 == 0;
    if (deletes) host_.delete_notes();
    const Settings settings = one_of({settings_, settings_, {settings_.reference, 2000}, kRaw});
    host_.start_daemon(settings);
    return fmt::format("a daemon starts on {} with {} ppm{}", settings.reference, settings.steering_limit_ppm,
                       deletes ? " and no notes" : "");
  }

  // All but the listening comes within the first few hundred places of a tick.
  std::string stop(Role role) {
    const Nanos end = host_.clocks().now() + 2 * kTick;
    const auto places = 1 + random_() % one_of({30U, 450U});
    bool halted = true;
    for (auto left = places; halted && left > 0; --left) halted = host_.step_until(end, role);
    const bool alone = halted && random_() % 4 == 0;
    alone ? host_.stop_thread(HoldUp::kSeenByKernel) : host_.stop(role);
    return fmt::format("{} at place {}", alone ? "has one thread stopped" : "is stopped",
                       halted ? places : 0);
  }

  Host& host_;
  std::mt19937 random_;
  Settings settings_;
};

class DrawnStops : public Stops, public testing::WithParamInterface<const char*> {};

TEST_P(DrawnStops, OfBothProcessesBreakNoPromise) {
  boot(GetParam() == kRaw.reference ? kRaw : kTai);
  for (std::uint32_t seed = 0; seed < (kWide ? 5000U : 60U); ++seed) {
    const Story story{"drawn", [&](Host& host) { DrawnFaults(host, seed).tell(explanation_); }};
    EXPECT_TRUE(holds_in_a_fork(story, fmt::format("seed {} began", seed)));
  }
}

INSTANTIATE_TEST_SUITE_P(On, DrawnStops, testing::Values("raw", "tai"),
                         [](const auto& each) { return std::string(each.param); });

// The histories above take the kernel's part. This thread leaves that to the kernel.
TEST(RestartableCopy, IsAbandonedByTheKernelAtASignal) {
  struct alignas(4096) Pages {
    std::array<std::uint64_t, 1024> words;
  };
  std::jthread([] {
    Pages from{};
    from.words.fill(1);
    const auto to = std::make_unique<Pages>();
    const std::atomic<std::uint64_t> guard = 0;
    {
      const AccessTrap first_page({std::as_writable_bytes(std::span(to->words).first(512))});
      transport::DeadlineStore::watch();
      EXPECT_FALSE(transport::DeadlineStore::copy(to.get(), &from, from.words.size(), guard, 0));
    }
    EXPECT_EQ(to->words[511], 0U);
    EXPECT_FALSE(transport::DeadlineStore::copy(to.get(), &from, 1, guard, 0)) << "until the next watch()";
  }).join();
}

}  // namespace
}  // namespace cotime::stepped
