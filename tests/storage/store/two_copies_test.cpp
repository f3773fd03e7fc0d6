// A reconciler, a replica and their two disks, stepped by one thread through random faults.
#include <gmock/gmock.h>

#include "storage/store/machine.h"

namespace cotime::store {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;

// They rise even if the clock has been set back, and after an agent's first save by one.
void expect_versions_to_go_on(Machine& machine, const Record& earlier) {
  machine.date = {};
  const Record next = machine.save();
  EXPECT_GT(next.version, earlier.version);
  EXPECT_EQ(machine.save().version, next.version + 1);
}

using EitherDisk = testing::TestWithParam<std::tuple<bool, int, bool>>;

TEST_P(EitherDisk, IsRepairedFromTheOtherAndSaysSo) {
  const auto [on_host, kind, while_running] = GetParam();
  Machine machine;
  machine.save();
  machine.save();
  const Record saved = machine.save();
  EXPECT_THAT(machine.reconciler->take_notes(), IsEmpty());

  const fs::path& state = on_host ? machine.host_state : machine.guest_state;
  ASSERT_TRUE(machine.damage(state, static_cast<Damage>(kind)));
  if (!while_running) machine.lose_power();
  machine.settle();

  EXPECT_EQ(machine.reconciler->durable(), saved);
  EXPECT_EQ(machine.reconciler->starting_guess(), saved);
  EXPECT_THAT(machine.reconciler->take_notes(),
              Contains(HasSubstr(on_host ? "the host's copy lacked" : "the guest's")));
  disk::lose_power(state);
  EXPECT_EQ(stored_in(state)[Machine::kRegion], saved);
  expect_versions_to_go_on(machine, saved);
}

INSTANTIATE_TEST_SUITE_P(EveryDamage, EitherDisk,
                         testing::Combine(testing::Bool(),
                                          testing::Range(0, static_cast<int>(Damage::kCount)),
                                          testing::Bool()));

TEST(TwoCopies, ANewcomerWithAClonedDiskInheritsNothing) {
  Machine machine;
  machine.save();
  machine.save();
  machine.start_agent(42);
  machine.settle();
  EXPECT_EQ(machine.reconciler->starting_guess(), std::nullopt);
  EXPECT_EQ(machine.reconciler->durable(), Record{});
  const Record first = machine.save();
  EXPECT_EQ(first.version, machine.date / std::chrono::milliseconds{1});
}

TEST(TwoCopies, OnAnotherHostTheVersionsGoOnButTheValuesAreNotUsed) {
  Machine machine;
  const Record saved = machine.save();
  disk::wipe(machine.host_state);
  machine.lose_power();
  machine.start_agent(saved.guest, kHost + 1);
  machine.settle();
  EXPECT_EQ(machine.reconciler->starting_guess(), std::nullopt);
  EXPECT_EQ(machine.reconciler->durable(), saved);
  expect_versions_to_go_on(machine, saved);
}

TEST(TwoCopies, AnOwnerWithAnEmptyDiskFindsItsRecordAfterAnotherIdentityHadItsName) {
  Machine machine;
  const Record saved = machine.save();
  machine.start_agent(42);
  machine.save();
  machine.save();
  disk::wipe(machine.guest_state);
  machine.lose_power();
  machine.settle();
  EXPECT_EQ(machine.reconciler->durable(), saved);
  EXPECT_EQ(machine.reconciler->starting_guess(), saved);
  expect_versions_to_go_on(machine, saved);
}

TEST(TwoCopies, EachHostsValuesSurviveAVisitToAnother) {
  Machine machine;
  const Record at_home = machine.save();
  machine.reconciler->locate(Machine::kRegion, kHost + 1);
  EXPECT_EQ(machine.reconciler->starting_guess(), std::nullopt);
  EXPECT_FALSE(machine.reconciler->heard_both());
  const Record away = machine.save();
  machine.lose_power();
  machine.settle();
  EXPECT_EQ(machine.reconciler->starting_guess(), at_home);
  expect_versions_to_go_on(machine, away);
  machine.reconciler->locate(Machine::kRegion, kHost + 1);
  EXPECT_EQ(machine.reconciler->starting_guess(), away);
}

TEST(TwoCopies, NothingIsGuessedUntilTheHostIsKnown) {
  Machine machine;
  const Record saved = machine.save();
  machine.reconciler.emplace(saved.guest, 0);
  machine.step_guest_disk();
  EXPECT_EQ(machine.reconciler->starting_guess(), std::nullopt);
}

TEST(TwoCopies, WithTheDaemonDownItsLastReceiptStandsForItsCopy) {
  Machine machine;
  machine.save();
  const Record saved = machine.save();
  machine.replica.reset();
  disk::roll_back(machine.guest_state);
  machine.start_agent();
  machine.settle();
  EXPECT_EQ(machine.reconciler->durable(), saved);

  const Record unsaved = machine.draft();
  machine.settle();
  EXPECT_FALSE(machine.reconciler->in_both(unsaved));
  EXPECT_EQ(machine.reconciler->durable(), saved);

  machine.mailboxes.emplace();
  machine.start_agent();
  machine.settle();
  EXPECT_FALSE(machine.reconciler->heard_both());
}

// In each stretch one disk suffers everything, at any moment. Between stretches the copies are repaired.
TEST(TwoCopies, NoScheduleOfFaultsLosesOrReusesAnAcknowledgedVersion) {
  int acknowledgements = 0;
  for (std::uint64_t seed = 0; seed < 40; seed += stride(4)) {
    Machine machine{seed};
    Record acknowledged;
    Record pending;
    for (int stretch = 0; stretch < 8; ++stretch) {
      machine.ailing = machine.random() % 2 == 0 ? machine.guest_state : machine.host_state;
      for (int step = 0; step < 100; ++step) {
        machine.step_at_random(pending);
        if (pending.version > 0 && machine.reconciler->in_both(pending)) {
          ASSERT_GT(pending.version, acknowledged.version) << "seed " << seed;
          acknowledged = std::exchange(pending, {});
          ++acknowledgements;
        }
        if (machine.reconciler->heard_both() &&
            machine.reconciler->durable().version <= acknowledged.version) {
          ASSERT_EQ(machine.reconciler->durable(), acknowledged)
              << "seed " << seed << ", stretch " << stretch << ", step " << step;
        }
      }
      machine.faults = {};
      machine.start_daemon();
      machine.settle();
      ASSERT_TRUE(machine.reconciler->in_both(machine.reconciler->newest())) << "seed " << seed;
    }
  }
  EXPECT_GT(acknowledgements, 200 / stride(4));
}

}  // namespace
}  // namespace cotime::store
