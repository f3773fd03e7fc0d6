// A reconciler, a replica and their two disks, stepped by one thread.
#pragma once

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <random>

#include "storage/store/host_replica.h"
#include "storage/store/reconciler.h"
#include "storage/store/samples.h"
#include "support/scratch_folder.h"

namespace cotime::store {

namespace disk = sim::disk;
namespace fs = std::filesystem;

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
    reconciler->locate(kRegion, host, mailboxes->offer().read());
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
    reconciler->observe_own_disk(local->ledger(), std::nullopt);
    const SyncResult result = local->sync(reconciler->for_own_disk());
    reconciler->observe_own_disk(local->ledger(), result);
  }
  void step_mailbox() {
    if (const auto receipt = mailboxes->receipt().read()) reconciler->observe_host(*receipt, !replica);
    mailboxes->offer().post(reconciler->offer());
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
  Record draft() {
    ++drafts;
    return reconciler->draft({.frequency_ppb = static_cast<double>(drafts), .asymmetry_ns = -drafts},
                             date += std::chrono::seconds{1});
  }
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
  Date date{};
  std::int64_t drafts = 0;
};

}  // namespace cotime::store
