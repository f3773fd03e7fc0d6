// The agent's keeper and the daemon's replica on their own threads, with a made-up timing thread.
#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include <future>
#include <mutex>
#include <set>
#include <thread>

#include "agent/calibration_keeper.h"
#include "agent/calibration_policy.h"
#include "common/control/control.h"
#include "daemon/calibration_replica.h"
#include "protocol/regions/regions.h"
#include "servo/rounds/timetable.h"
#include "storage/store/mailboxes.h"
#include "storage/store/samples.h"
#include "support/known_bug.h"
#include "support/scratch_folder.h"

namespace cotime {
namespace {

namespace disk = sim::disk;
namespace fs = std::filesystem;
using namespace std::chrono_literals;
using nlohmann::json;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr Calibration kLearned{.frequency_ppb = -41234.5, .asymmetry_ns = -52};

records::GuestReport synced_for(Nanos span, const Calibration& calibration = kLearned) {
  return {.status = static_cast<std::int64_t>(clock::Status::kSynced),
          .since_last_sample = 0s,
          .sync = {.calibration = calibration, .frequency_bound_ppb = 1500, .evidence_span = span}};
}

template <class Condition>
bool eventually(Condition holds) {
  for (int i = 0; i < 3000 && !holds(); ++i) std::this_thread::sleep_for(10ms);
  return holds();
}

class Services : public testing::Test {
 protected:
  Services() {
    spdlog::set_level(spdlog::level::off);
    store::set_faults({});
    regions::create_region<transport::GuestRegion>(folder_ / "region");
    region_ = std::make_shared<platform::Mapping>(folder_ / "region", platform::Access::kWrite);
    start_daemon();
    start_agent();
  }

  void start_daemon() {
    stop_daemon();
    replica_ = host::start_calibration_replica(host_context_);
    announcer_ = repeat([this] {
      region_->as<transport::GuestRegion>().host.write({.host_id = 7,
                                                        .guest_id = 1,
                                                        .least_period = rounds::least_period(guests_),
                                                        .serial = ++announcements_});
    });
  }
  void set_guests(std::size_t guests) { guests_ = guests; }
  records::HostInfo host() {
    return region_->as<transport::GuestRegion>().host.read().value_or(records::HostInfo{});
  }
  void stop_daemon() {
    announcer_ = {};
    replica_.reset();
  }
  void start_agent() {
    stop_agent();
    keeper_ = guest::start_calibration_keeper(guest_context_);
    commands_.ending = false;
    control_.emplace(folder_ / "clock", commands_);
    ticker_ = repeat([this] { keeper_->tick(); });
  }
  void stop_agent() {
    ticker_ = {};
    control_.reset();
    keeper_.reset();
  }

  void set_report(const records::GuestReport& report) {
    const std::scoped_lock lock{mutex_};
    report_ = report;
  }
  void set_round_late(bool late) { round_is_late_ = late; }
  std::vector<Calibration> adopted() {
    const std::scoped_lock lock{mutex_};
    return adopted_;
  }
  static void afflict(const fs::path& state, disk::Faults faults) {
    disk::install(
        [=](auto, const fs::path& file) { return file.parent_path() == state ? faults : disk::Faults{}; });
  }

  store::Mailboxes& mailboxes() { return store::mailboxes_of(region_->as<transport::GuestRegion>()); }
  void empty_the_mailboxes() { region_->as<transport::GuestRegion>().calibration = {}; }
  bool is_stored() try { return save() != nullptr; } catch (const control::Failed&) {
    return false;
  }

  json save() { return control::call(folder_ / "clock", {{"command", "calibration.save"}}, 60s); }
  json show() { return control::call(folder_ / "clock", {{"command", "calibration.show"}}, 60s); }
  void expect_refusal(const std::string& why) {
    EXPECT_THAT([this] { save(); }, ThrowsMessage<control::Failed>(HasSubstr("not saved: " + why)));
  }
  [[nodiscard]] const fs::path& guest_state() const { return guest_options_.state; }
  [[nodiscard]] const fs::path& host_state() const { return host_options_.state; }

 private:
  static std::jthread repeat(std::function<void()> step) {
    return std::jthread([step = std::move(step)](const std::stop_token& stop) {
      for (; !stop.stop_requested(); std::this_thread::sleep_for(10ms)) step();
    });
  }

  ScratchFolder folder_{"/dev/shm"};
  std::shared_ptr<platform::Mapping> region_;
  std::mutex mutex_;
  records::GuestReport report_ = synced_for(1s);  // Enough to save when asked, but not unasked.
  std::vector<Calibration> adopted_;
  std::atomic<bool> round_is_late_ = false;
  std::uint64_t announcements_ = 0;
  std::atomic<std::size_t> guests_ = 0;
  host::Options host_options_{.state = folder_ / "host"};
  guest::Options guest_options_{.state = folder_ / "guest", .identity = "one"};
  control::Commands commands_;
  host::ServiceContext host_context_{.options = host_options_, .guests = [this] {
                                       return std::vector<host::GuestView>{{"one", 1, region_}};
                                     }};
  guest::ServiceContext guest_context_{
      .options = guest_options_,
      .commands = commands_,
      .region = [this] { return region_; },
      .report =
          [this] {
            const std::scoped_lock lock{mutex_};
            return report_;
          },
      .adopt =
          [this](const Calibration& calibration) {
            const std::scoped_lock lock{mutex_};
            adopted_.push_back(calibration);
          },
      .is_adopting = [this] { return round_is_late_ && !adopted().empty(); }};
  std::unique_ptr<host::Service> replica_;
  std::unique_ptr<guest::Service> keeper_;
  std::optional<control::Server> control_;
  std::jthread announcer_;
  std::jthread ticker_;
};

// These sit out the keeper's real timeouts.
using ServicesThatWait = Services;

TEST_F(ServicesThatWait, ASaveIsUsedAtTheNextStartEvenWithoutTheDaemon) {
  EXPECT_EQ(show(), nullptr);
  const json saved = save();
  EXPECT_GT(saved.at("version"), 0);
  EXPECT_EQ(saved.at("frequency_ppb"), kLearned.frequency_ppb);
  EXPECT_EQ(saved.at("asymmetry_ns"), kLearned.asymmetry_ns);
  EXPECT_THAT(adopted(), ElementsAre());

  stop_daemon();
  start_agent();
  EXPECT_EQ(show().at("started_from"), saved.at("version"));
  EXPECT_THAT(adopted(), ElementsAre(kLearned));
  expect_refusal("the daemon does not answer");
  EXPECT_EQ(show().at("version"), saved.at("version"));
  EXPECT_EQ(show().at("host_copy"), "unreachable");
}

// The announcements of this fixture carry no time, like those of a daemon that cannot read its reference.
TEST_F(ServicesThatWait, AnIdleDaemonWithoutAReferenceIsStillReachable) {
  save();
  std::this_thread::sleep_for(2500ms);
  EXPECT_EQ(show().at("host_copy"), "ok");
}

TEST_F(Services, AFailedSaveSaysWhyAndIsNotShown) {
  for (const auto& [state, side] : {std::pair{guest_state(), "guest"}, std::pair{host_state(), "host"}}) {
    for (const auto& [faults, word] :
         {std::pair{disk::Faults{.full = true}, "full"}, std::pair{disk::Faults{.error = true}, "failing"}}) {
      afflict(state, {});
      const json saved = save();
      afflict(state, faults);
      expect_refusal(fmt::format("the {}'s disk is {}", side, word));
      EXPECT_EQ(show().at("version"), saved.at("version"));
    }
  }
}

TEST_F(Services, AGuestWhoseDiskIsDeadStartsFromTheHostsCopy) {
  const json saved = save();
  stop_agent();
  afflict(guest_state(), {.error = true});
  start_agent();
  EXPECT_EQ(show().at("version"), saved.at("version"));
  EXPECT_THAT(adopted(), ElementsAre(kLearned));
}

TEST_F(Services, NoSaveIsDraftedFromARoundBeforeTheStoredValuesCame) {
  save();
  stop_agent();
  disk::wipe(guest_state());
  set_report(synced_for(3s, {.frequency_ppb = kLearned.frequency_ppb}));
  set_round_late(true);
  start_agent();
  auto saved = std::async(std::launch::async, [this] { return save(); });
  ASSERT_TRUE(eventually([&] { return !adopted().empty(); }));
  std::this_thread::sleep_for(300ms);
  EXPECT_EQ(show().at("asymmetry_ns"), kLearned.asymmetry_ns);
  set_report(synced_for(3s));
  set_round_late(false);
  EXPECT_EQ(saved.get().at("asymmetry_ns"), kLearned.asymmetry_ns);
}

TEST_F(Services, ARecordThatTurnsUpAfterAFailedSaveIsStillTakenIn) {
  save();
  stop_agent();
  stop_daemon();
  empty_the_mailboxes();
  disk::wipe(guest_state());
  afflict(host_state(), {.error = true});
  set_report(synced_for(1s, {.frequency_ppb = kLearned.frequency_ppb}));
  start_daemon();
  start_agent();
  expect_refusal("the host's disk is failing");
  afflict(host_state(), {});
  ASSERT_TRUE(eventually([&] { return !adopted().empty(); }));
  EXPECT_THAT(adopted(), ElementsAre(kLearned));
}

TEST_F(Services, BothCopiesAreRepairedFromARegionThatIsLeft) {
  const auto saved = save();
  stop_agent();
  stop_daemon();
  disk::wipe(guest_state());
  disk::wipe(host_state());
  for (int starts = 0; starts < 2; ++starts) {
    stop_agent();
    const auto earlier = mailboxes().offer().read();
    start_agent();
    ASSERT_TRUE(eventually([&] { return mailboxes().offer().read() != earlier; }));
  }
  start_daemon();
  EXPECT_EQ(show().at("version"), saved.at("version"));
  EXPECT_THAT(show().at("notes").dump(), HasSubstr("repaired"));
}

TEST_F(Services, TheLossOfBothCopiesIsReported) {
  save();
  stop_agent();
  stop_daemon();
  empty_the_mailboxes();
  disk::wipe(guest_state());
  disk::wipe(host_state());
  start_daemon();
  start_agent();
  const json shown = show();
  // The manual's limit: the record is gone, but no other is made up, and the next save is durable.
  EXPECT_THAT(adopted(), ElementsAre());
  const json saved = save();
  start_agent();
  EXPECT_EQ(show().at("started_from"), saved.at("version"));
  known_bug("both-copies-lost-unreported", shown != nullptr);
}

TEST_F(Services, NoRecordIsDeniedWhileACopyCannotBeRead) {
  for (const auto& [unreadable, empty] :
       {std::pair{host_state(), guest_state()}, std::pair{guest_state(), host_state()}}) {
    afflict(unreadable, {});
    ASSERT_TRUE(eventually([&] { return is_stored(); }));
    stop_agent();
    stop_daemon();
    empty_the_mailboxes();
    disk::wipe(empty);
    afflict(unreadable, {.error = true});
    start_daemon();
    start_agent();
    EXPECT_THAT([this] { show(); }, ThrowsMessage<control::Failed>(HasSubstr("may hold a record")));
  }
}

TEST_F(ServicesThatWait, NeitherStartWaitsForADisk) {
  const json earlier = save();
  stop_agent();
  stop_daemon();
  std::promise<void> release;
  disk::install([released = release.get_future().share()](disk::Operation operation, const auto&) {
    if (operation == disk::Operation::kFlush) released.wait();
    return disk::Faults{};
  });
  start_daemon();
  start_agent();
  EXPECT_TRUE(eventually([&] { return adopted().size() == 1; }));
  auto saved = std::async(std::launch::async, [this] { return save(); });
  EXPECT_EQ(saved.wait_for(3s), std::future_status::timeout);
  release.set_value();
  const json later = saved.get();
  EXPECT_GT(later.at("version"), earlier.at("version"));
  EXPECT_EQ(later.at("started_from"), earlier.at("version"));
}

TEST_F(Services, SavesAtOnceEachGetTheirOwnVersion) {
  std::array<std::future<json>, 8> saves;
  for (auto& saved : saves) saved = std::async(std::launch::async, [this] { return save(); });
  std::set<std::uint64_t> versions;
  for (auto& saved : saves) versions.insert(saved.get().at("version").get<std::uint64_t>());
  ASSERT_EQ(versions.size(), 8);
  EXPECT_EQ(*versions.rbegin() - *versions.begin(), 7);
}

TEST_F(ServicesThatWait, ItSavesByItselfButNeverReplacesKnowledgeWithAGuess) {
  set_report({});
  expect_refusal("nothing has been learned yet");
  set_report(synced_for(3s));
  ASSERT_TRUE(eventually([&] { return show() != nullptr; }));
  set_report({});
  EXPECT_EQ(save().at("frequency_ppb"), kLearned.frequency_ppb);
}

TEST_F(ServicesThatWait, ItDoesNotSaveByItselfWhileACrowdMayBeBooting) {
  set_guests(256);
  const auto started = std::chrono::steady_clock::now();
  ASSERT_TRUE(eventually([&] { return host().least_period > 0ns; }));
  start_agent();
  set_report(synced_for(3s));
  ASSERT_TRUE(eventually([&] { return show() != nullptr; }));
  EXPECT_GT(std::chrono::steady_clock::now() - started, 2s);
}

TEST(AutomaticSaves, NeedEvidenceAndAChangeAndGrowRare) {
  guest::AutomaticSaves policy;
  guest::AutomaticSaves::Time now{1h};
  auto holdover = synced_for(1h);
  holdover.status = static_cast<std::int64_t>(clock::Status::kHoldover);
  EXPECT_FALSE(policy.due(holdover, std::nullopt, now));
  EXPECT_FALSE(policy.due(synced_for(1s), std::nullopt, now));
  EXPECT_FALSE(policy.due(synced_for(1h), kLearned, now));

  int saves = 0;
  for (const auto end = now + 24h; now < end; now += 1s) {
    if (!policy.due(synced_for(1h), Calibration{}, now)) continue;
    policy.saved(now);
    ++saves;
  }
  EXPECT_NEAR(saves, 150, 2);
}

TEST(AutomaticSaves, ComeSoonAfterADisruption) {
  guest::AutomaticSaves policy;
  const guest::AutomaticSaves::Time now{1h};
  for (int save = 0; save < 10; ++save) policy.saved(now);
  policy.note_disruptions(0, now);
  EXPECT_FALSE(policy.due(synced_for(3s), Calibration{}, now + 9s));
  policy.note_disruptions(1, now);
  EXPECT_TRUE(policy.due(synced_for(3s), Calibration{}, now + 9s));
}

TEST(AutomaticSaves, OfACrowdAllComeButNotTogether) {
  std::vector<guest::AutomaticSaves> guests(1000);
  std::set<std::size_t> saved;
  for (guest::AutomaticSaves::Time now{}; now.time_since_epoch() < 1min; now += 1s) {
    const std::size_t before = saved.size();
    for (std::size_t port = 1; port <= guests.size(); ++port) {
      if (guests[port - 1].has_turn(!saved.contains(port), port, now)) saved.insert(port);
    }
    EXPECT_LE(saved.size() - before, guests.size() / 10);
  }
  EXPECT_EQ(saved.size(), guests.size());
}

TEST(HostSteering, KeepsAStoredFrequencyOnlyWhileItsChangesExplainTheDifference) {
  guest::HostSteering steering;
  std::chrono::steady_clock::time_point now;
  const auto stores = [&](double steering_ppm, int seconds, double learned_ppb) {
    for (; seconds > 0; --seconds)
      steering.note({.steering_ppm = steering_ppm}, now += std::chrono::seconds{1});
    return steering.taken_out_of({.frequency_ppb = learned_ppb}, Calibration{}).frequency_ppb;
  };
  EXPECT_EQ(stores(0, 50, 100), 100);
  EXPECT_EQ(stores(15, 59, 0), 0);
  EXPECT_NEAR(stores(15, 1, 25'000), 40'000, 1);
  EXPECT_NEAR(stores(15, 61, -14'900), 100, 1);
}

// The guest's estimate follows the slew through the standby, which measures no steering.
TEST(HostSteering, TakesNoSlewInTheDaemonsAbsenceForTheGuestsFrequency) {
  guest::HostSteering steering;
  std::chrono::steady_clock::time_point now;
  records::HostInfo host{.steering_limit_ppm = 10};
  const auto pass = [&](int seconds, bool daemon_runs) {
    for (; seconds > 0; --seconds) {
      host.serial += daemon_runs ? 4 : 0;
      steering.note(host, now += std::chrono::seconds{1});
    }
    return steering.is_measured();
  };
  const auto stored = [&] {
    return steering.taken_out_of({.frequency_ppb = -9000}, Calibration{}).frequency_ppb;
  };
  EXPECT_FALSE(pass(1, false)) << "the first word may be a dead daemon's";
  EXPECT_TRUE(pass(5, true));
  EXPECT_EQ(stored(), -9000);
  EXPECT_FALSE(pass(1, false));
  EXPECT_FALSE(pass(200, false));
  EXPECT_FALSE(pass(1, true));
  EXPECT_TRUE(pass(1, true));
  EXPECT_EQ(stored(), 0) << "the slew may have ended just before the daemon came back";
  EXPECT_TRUE(pass(120, true));
  EXPECT_EQ(stored(), -9000);
}

}  // namespace
}  // namespace cotime
