// A reconciler, a replica and their two disks, stepped by one thread through random faults.
#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include <random>

#include "store/host_replica.h"
#include "store/reconciler.h"
#include "store/samples.h"
#include "support/scratch_folder.h"

namespace cotime::store {
namespace {

namespace disk = sim::disk;
namespace fs = std::filesystem;
using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;

enum class Damage : std::uint8_t { kWiped, kTruncated, kBitFlip, kCloned, kRolledBack, kCount };

struct Machine {
  static constexpr std::uint64_t kRegion = 1;

  explicit Machine(std::uint64_t seed = 0) : random(seed) {
    spdlog::set_level(spdlog::level::off);
    disk::install([this](disk::Operation operation, const fs::path& file) {
      return file.parent_path() == ailing && disk::lands(faults, operation) && random() % 4 == 0
                 ? faults
                 : disk::Faults{};
    });
    LocalStore neighbour{folder / "neighbour"};
    put(neighbour, sample(2, 1000));
    start_daemon();
    start_agent();
  }
  Machine(const Machine&) = delete;
  Machine& operator=(const Machine&) = delete;
  ~Machine() { set_faults({}); }

  void start_daemon() { replica.emplace(host_state); }
  void start_agent(std::uint64_t guest = sample(kRegion, 1).guest, std::uint64_t host = kHost) {
    local.emplace(guest_state);
    reconciler.emplace(guest, random());
    reconciler->locate(kRegion, host);
  }
  void lose_power() {
    disk::lose_power(guest_state, 0.3, random());
    disk::lose_power(host_state, 0.3, random());
    mailboxes.emplace();
    start_daemon();
    start_agent();
  }

  void step_guest_disk() {
    local->load();
    reconciler->observe_own_disk(local->records(), std::nullopt, local->displaced());
    const Record newest = reconciler->newest();
    const SyncResult result = local->sync({&newest, newest.version > 0 && local->loaded() ? 1U : 0U});
    reconciler->observe_own_disk(local->records(), result, local->displaced());
  }
  void step_mailbox() {
    if (const auto receipt = mailboxes->receipt.read()) reconciler->observe_host(*receipt, !replica);
    post(mailboxes->offer, reconciler->offer());
  }
  void step_daemon() {
    if (replica) replica->serve(std::array{Tenant{"guest", kRegion, &*mailboxes}}, now += kCheckPeriod);
  }
  void settle() {
    for (int i = 0; i < 3; ++i) {
      step_guest_disk();
      step_mailbox();
      step_daemon();
      step_mailbox();
    }
  }
  Record draft() { return reconciler->draft({.frequency_ppb = static_cast<double>(random() % 100'000)}); }
  Record save() {
    settle();
    const Record record = draft();
    settle();
    EXPECT_TRUE(reconciler->in_both(record));
    return record;
  }

  bool damage(const fs::path& state, Damage kind) {
    switch (kind) {
      case Damage::kWiped:
        return disk::wipe(state);
      case Damage::kTruncated:
        return disk::truncate(state, random());
      case Damage::kBitFlip:
        return disk::flip_bit(state, random());
      case Damage::kCloned:
        return disk::clone(state, folder / "neighbour");
      default:
        return disk::roll_back(state);
    }
  }

  void step_at_random(Record& pending) {
    const std::uint64_t roll = random() % 100;
    if (roll < 20) return step_guest_disk();
    if (roll < 50) return step_mailbox();
    if (roll < 70) return step_daemon();
    if (roll < 73) return start_agent();
    if (roll < 77) return start_daemon();
    if (roll < 78) return replica.reset();
    if (roll < 80) return lose_power();
    if (roll < 82) {
      mailboxes.emplace();
    } else if (roll < 88) {
      damage(ailing, static_cast<Damage>(random() % static_cast<int>(Damage::kCount)));
    } else if (roll < 92) {
      faults = {.full = random() % 4 == 0, .error = random() % 4 == 0};
    } else if (reconciler->heard_both()) {
      pending = draft();
    }
  }

  std::mt19937_64 random;
  ScratchFolder folder{"/dev/shm"};
  fs::path guest_state = folder / "guest";
  fs::path host_state = folder / "host";
  fs::path ailing;
  disk::Faults faults;
  std::optional<Mailboxes> mailboxes{std::in_place};
  std::optional<HostReplica> replica;
  std::optional<LocalStore> local;
  std::optional<Reconciler> reconciler;
  HostReplica::Time now;
};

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
  EXPECT_EQ(machine.save().version, saved.version + 1);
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
  EXPECT_EQ(machine.save().version, 1);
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
  EXPECT_EQ(machine.save().version, saved.version + 1);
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
  EXPECT_EQ(machine.save().version, saved.version + 1);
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
  EXPECT_EQ(machine.save().version, away.version + 1);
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
