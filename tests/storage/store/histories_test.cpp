// Whatever the disks have been through, the last acknowledged record wins while one of them holds it.
#include <gmock/gmock.h>

#include <map>

#include "storage/store/machine.h"

namespace cotime::store {
namespace {

constexpr std::uint64_t kOwner = 1001;
constexpr std::uint64_t kStranger = 42;

// A guest that moves between hosts, each with a disk of its own.
struct Traveller : Machine {
  using Machine::Machine;

  void boot(std::uint64_t on_host, std::uint64_t as_guest = kOwner) {
    host = on_host;
    guest = as_guest;
    host_state = folder / std::to_string(host);
    mailboxes.emplace();
    start_daemon();
    start_agent(guest, host);
  }
  fs::path back_up(const fs::path& state) {
    const fs::path backup = folder / ("backup-" + std::to_string(++backups));
    disk::clone(backup, state);
    return backup;
  }
  // Whether an agent that read this disk alone would find those values.
  [[nodiscard]] static bool holds(const fs::path& state, const Record& record) {
    const std::vector<Record> all = everything_in(state);
    return std::ranges::any_of(all,
                               [&](const Record& other) { return other.calibration == record.calibration; });
  }

  std::uint64_t host = kHost;
  std::uint64_t guest = kOwner;
  int backups = 0;
};

struct History : testing::Test {
  History() { machine.boot(kHost); }

  void fail_to_save(int times) {
    for (int i = 0; i < times; ++i) {
      const Record record = machine.draft();
      machine.settle();
      ASSERT_FALSE(machine.reconciler->in_both(record));
    }
  }
  Record shown() {
    machine.settle();
    return machine.reconciler->durable();
  }
  void expect_a_save_to_outlast_the_return_of(const fs::path& state) {
    const fs::path old = machine.back_up(state);
    disk::wipe(state);
    machine.boot(kHost);
    const Record saved = machine.save();
    disk::clone(state, old);
    machine.boot(kHost);
    EXPECT_EQ(shown().calibration, saved.calibration);
    EXPECT_EQ(machine.reconciler->starting_guess(), shown());
    EXPECT_EQ(stored_in(machine.guest_state).at(Machine::kRegion), shown());
    EXPECT_EQ(stored_in(machine.host_state).at(Machine::kRegion), shown());
  }

  Traveller machine;
};

// The first parameter says whose disk has the failed saves.
enum class Clock : std::uint8_t { kRight, kOnceAhead, kSetBackMeanwhile };
struct FailedSaves : History, testing::WithParamInterface<std::tuple<bool, Clock>> {};

TEST_P(FailedSaves, DoNotOutrankOneThatWasAcknowledgedWhileTheirDiskWasAway) {
  const auto [on_host, clock] = GetParam();
  if (clock != Clock::kRight) machine.date = std::chrono::years{1};
  machine.save();
  if (clock == Clock::kOnceAhead) machine.date = {};
  const fs::path state = on_host ? machine.host_state : machine.guest_state;
  machine.ailing = on_host ? machine.guest_state : machine.host_state;
  disk::install([this](disk::Operation, const fs::path& file) {
    return disk::Faults{.full = file.parent_path() == machine.ailing};
  });
  fail_to_save(3);
  set_faults({});
  if (clock == Clock::kSetBackMeanwhile) machine.date = {};
  expect_a_save_to_outlast_the_return_of(state);
}

INSTANTIATE_TEST_SUITE_P(AnyClock, FailedSaves,
                         testing::Combine(testing::Bool(), testing::Values(Clock::kRight, Clock::kOnceAhead,
                                                                           Clock::kSetBackMeanwhile)));

TEST_F(History, NorDoTheFailedSavesOfAnEarlierRelease) {
  for (const fs::path& state : {machine.guest_state, machine.host_state}) {
    LocalStore earlier{state};
    put(earlier, sample(Machine::kRegion, state == machine.guest_state ? 4 : 1));
  }
  expect_a_save_to_outlast_the_return_of(machine.guest_state);
}

TEST_F(History, NorDoThoseBesideANeighbourWhoseDateIsAhead) {
  Record neighbours = machine.save();
  ++neighbours.region;
  neighbours.follows = {};
  neighbours.drafted += std::chrono::years{1};
  LocalStore shared{machine.guest_state};
  put(shared, neighbours);
  machine.boot(kHost);
  machine.settle();
  machine.replica.reset();
  fail_to_save(1);
  expect_a_save_to_outlast_the_return_of(machine.guest_state);
}

TEST_F(History, NorDoThoseOfOneThatHasAcknowledgedNothing) {
  LocalStore earlier{machine.guest_state};
  put(earlier, sample(Machine::kRegion, 3));
  const fs::path old = machine.back_up(machine.guest_state);
  disk::wipe(machine.guest_state);
  const Record saved = machine.save();
  disk::clone(machine.guest_state, old);
  machine.boot(kHost);
  EXPECT_EQ(shown().calibration, saved.calibration);
}

// On the way back, an earlier release saves on top of this one's record. The parameter sets the clock back.
struct UndatedFailedSaves : History, testing::WithParamInterface<bool> {};

TEST_P(UndatedFailedSaves, DoNotOutrankASaveOnTopOfTheRecordThatTheyFollowed) {
  machine.date = std::chrono::years{1};
  const Record first = machine.save();
  LocalStore earlier{machine.guest_state};
  put(earlier, sample(Machine::kRegion, first.version + 3));
  if (GetParam()) machine.date = {};
  expect_a_save_to_outlast_the_return_of(machine.guest_state);
}

INSTANTIATE_TEST_SUITE_P(AnyClock, UndatedFailedSaves, testing::Bool());

TEST_F(History, NorDoThoseThatAnEarlierDaemonStoredWithoutTheirDates) {
  machine.save();
  machine.boot(kHost);
  machine.settle();
  machine.draft();
  Record failed = machine.draft();
  failed.drafted = failed.follows = {};
  LocalStore earlier{machine.host_state};
  put(earlier, failed);
  expect_a_save_to_outlast_the_return_of(machine.host_state);
}

TEST_F(History, AFailedSaveIsNotShownAfterARestart) {
  const Record saved = machine.save();
  machine.replica.reset();
  fail_to_save(2);
  for (int restart = 0; restart < 2; ++restart) {
    machine.start_agent();
    EXPECT_EQ(shown(), saved);
  }
}

TEST_F(History, ANewerCopyThatIsRestoredInMidRunWins) {
  machine.save();
  const fs::path old = machine.back_up(machine.guest_state);
  const Record saved = machine.save();
  const fs::path good = machine.back_up(machine.guest_state);
  disk::clone(machine.guest_state, old);
  machine.boot(kHost + 1);
  machine.settle();
  disk::clone(machine.guest_state, good);
  EXPECT_EQ(shown(), saved);
  EXPECT_EQ(stored_in(machine.host_state).at(Machine::kRegion), saved);
}

TEST_F(History, ARestoreInMidRunKeepsTheBackupsDisplacedRecords) {
  const Record at_home = machine.save();
  machine.boot(kHost + 1);
  machine.save();
  const fs::path backup = machine.back_up(machine.guest_state);
  disk::wipe(machine.guest_state);
  machine.boot(kHost + 1);
  machine.settle();
  disk::clone(machine.guest_state, backup);
  machine.settle();
  EXPECT_TRUE(Traveller::holds(machine.guest_state, at_home));
}

TEST_F(History, AnOwnerThatReturnsFindsItsRecordOnItsOwnDisk) {
  machine.save();
  const Record saved = machine.save();
  machine.boot(kHost, kStranger);
  machine.save();
  disk::wipe(machine.host_state);
  machine.boot(kHost);
  EXPECT_EQ(shown(), saved);
  EXPECT_GT(machine.save().version, saved.version);
}

TEST_F(History, TheRecordForThisHostIsRepairedFromEitherDisk) {
  const Record at_home = machine.save();
  machine.boot(kHost + 1);
  machine.save();
  disk::wipe(machine.guest_state);
  machine.boot(kHost + 1);
  machine.settle();
  machine.boot(kHost);
  machine.settle();
  EXPECT_EQ(machine.reconciler->starting_guess(), at_home);
  EXPECT_TRUE(Traveller::holds(machine.guest_state, at_home));

  disk::wipe(machine.host_state);
  machine.boot(kHost);
  machine.settle();
  EXPECT_TRUE(Traveller::holds(machine.host_state, at_home));
}

TEST_F(History, TwoAgentsWithOneFolderDoNotWriteOverEachOther) {
  const Record owners = machine.save();
  LocalStore neighbour{machine.guest_state};
  ASSERT_TRUE(neighbour.load());
  machine.boot(kHost, kStranger);
  const Record strangers = machine.save();
  ASSERT_EQ(neighbour.sync().health, Health::kFine);
  EXPECT_EQ(stored_in(machine.guest_state).at(Machine::kRegion), strangers);
  EXPECT_TRUE(Traveller::holds(machine.guest_state, owners));
}

// Any disk may suffer anything at any moment, so records are really lost too. Nothing is asked then.
class DrawnHistory {
 public:
  explicit DrawnHistory(std::uint64_t seed) : machine_(seed) { machine_.boot(kHost); }

  void step() {
    const std::uint64_t roll = draw(100);
    if (roll < 40) {
      step_a_part();
    } else if (roll < 60) {
      save();
    } else if (roll < 70) {
      restart_a_part();
    } else if (roll < 78) {
      machine_.boot(kHost + draw(3), draw(4) == 0 ? kStranger : kOwner);
      pending_ = {};
    } else {
      afflict(draw(2) == 0 ? machine_.guest_state : machine_.host_state);
    }
    if (pending_.version == 0 || !machine_.reconciler->in_both(pending_)) return;
    acknowledged_[pending_.guest] = acknowledged_here_[{pending_.guest, pending_.host}] = pending_;
    pending_ = {};
  }

  // Lets the faults end, and returns how many promises applied.
  int check() {
    machine_.faults = {};
    const Record last = acknowledged_[machine_.guest];
    const Record last_here = acknowledged_here_[{machine_.guest, machine_.host}];
    const bool held = is_held(last);
    const bool held_here = is_held(last_here);
    if (!machine_.replica) machine_.start_daemon();
    machine_.settle();
    machine_.settle();
    if (held) expect_no_older(machine_.reconciler->durable(), last);
    if (held_here) expect_no_older(machine_.reconciler->starting_guess().value_or(Record{}), last_here);
    return static_cast<int>(held) + static_cast<int>(held_here);
  }

 private:
  std::uint64_t draw(std::uint64_t choices) { return machine_.random() % choices; }

  void step_a_part() {
    const std::uint64_t part = draw(4);
    if (part == 0) machine_.step_guest_disk();
    if (part == 1) machine_.step_mailbox();
    if (part == 2) machine_.step_daemon();
    if (part == 3) machine_.settle();
  }

  void save() {
    if (!machine_.reconciler->heard_both()) return;
    pending_ = machine_.draft();
    drafted_[pending_.drafted] = pending_.calibration;
    if (draw(4) != 0) machine_.settle();
  }

  void restart_a_part() {
    const std::uint64_t part = draw(3);
    if (part == 0) machine_.start_daemon();
    if (part == 1) machine_.replica.reset();
    if (part != 2) return;
    machine_.start_agent(machine_.guest, machine_.host);
    pending_ = {};
  }

  void afflict(const fs::path& state) {
    const std::uint64_t kind = draw(5);
    std::vector<fs::path>& backups = backups_[state];
    if (kind == 0) disk::wipe(state);
    if (kind == 1) backups.push_back(machine_.back_up(state));
    if (kind == 2 || kind == 3) {
      backups.push_back(machine_.back_up(state));
      disk::clone(state, backups[draw(backups.size())]);
    }
    if (kind != 4) return;
    machine_.ailing = state;
    machine_.faults = {.full = draw(2) == 0, .error = draw(4) == 0};
  }

  [[nodiscard]] bool is_held(const Record& record) const {
    return record.version > 0 &&
           (Traveller::holds(machine_.guest_state, record) || Traveller::holds(machine_.host_state, record));
  }

  // Each draft's frequency is higher than the one before. Only a later draft may have other values.
  void expect_no_older(const Record& found, const Record& acknowledged) const {
    EXPECT_GE(found.version, acknowledged.version);
    EXPECT_GE(found.calibration.frequency_ppb, acknowledged.calibration.frequency_ppb);
    EXPECT_EQ(found.calibration, drafted_.at(found.drafted));
    EXPECT_TRUE(Traveller::holds(machine_.guest_state, found));
    EXPECT_TRUE(Traveller::holds(machine_.host_state, found));
  }

  Traveller machine_;
  Record pending_;
  std::map<Date, Calibration> drafted_;
  std::map<std::uint64_t, Record> acknowledged_;                                 // By guest,
  std::map<std::pair<std::uint64_t, std::uint64_t>, Record> acknowledged_here_;  // and by host too.
  std::map<fs::path, std::vector<fs::path>> backups_;
};

TEST(DrawnHistories, NeverLoseOutrankOrDenyTheLastAcknowledgedRecord) {
  int checks = 0;
  for (std::uint64_t seed = 0; seed < 160; seed += stride(8)) {
    DrawnHistory history{seed};
    for (int stretch = 0; stretch < 20 && !HasFailure(); ++stretch) {
      SCOPED_TRACE(testing::Message() << "seed " << seed << ", stretch " << stretch);
      for (int step = 0; step < 20; ++step) history.step();
      checks += history.check();
    }
  }
  EXPECT_GT(checks, 3000 / stride(8));
}

}  // namespace
}  // namespace cotime::store
