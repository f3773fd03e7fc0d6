// The power is cut at each flush while deposits are made and taken in.
//
// The simulated disk lies under SQLite alone, so the store's own calls of fsync() are wrapped here. A new
// name lasts once its folder is flushed, with the bytes that were flushed before. A removal lasts at once.
#include <gmock/gmock.h>
#include <sys/mman.h>
#include <sys/wait.h>

#include <csignal>
#include <functional>

#include "common/platform/file_facts.h"
#include "common/platform/procfs.h"
#include "sim/disk/platter.h"
#include "storage/store/samples.h"
#include "support/quiet_fork.h"
#include "support/scratch_folder.h"

namespace cotime::store {
namespace {

namespace disk = sim::disk;
namespace fs = std::filesystem;

constexpr int kNever = -1;
int steps_left = kNever;

void take_step() {
  if (steps_left == 0) static_cast<void>(std::raise(SIGKILL));
  if (steps_left > 0) --steps_left;
}

fs::path lasting_copy(const fs::path& entry) { return entry.parent_path() / ".lasting" / entry.filename(); }

// Its draft's name is a dot, its own name, and a random end.
std::string flushed_as_draft(const fs::path& deposit) {
  const fs::path start = disk::flushed_copy((deposit.parent_path() / ".") += deposit.filename());
  for (const fs::path& copy : platform::entries_of(start.parent_path())) {
    if (copy.native().starts_with(start.native())) return disk::read_file(copy).value_or("");
  }
  return "";
}

void note_flush(const fs::path& flushed) {
  if (!fs::is_directory(flushed))
    return disk::write_file(disk::flushed_copy(flushed), disk::read_file(flushed));
  if (fs::exists(flushed / "state")) disk::write_file(lasting_copy(flushed / "state"), "");
  for (const fs::path& deposit : find_deposits(flushed).files)
    disk::write_file(lasting_copy(deposit), flushed_as_draft(deposit));
}

class DepositPower : public testing::Test {
 protected:
  // Calls `work` in a new process. False if it was killed, before its operation number `step`.
  static bool run(int step, const std::function<void()>& work) {
    const pid_t child = quiet_fork();
    if (child == 0) {
      steps_left = step;
      disk::install([](disk::Operation operation, const auto&) {
        if (operation != disk::Operation::kRead) take_step();
        return disk::Faults{};
      });
      work();
      take_step();
      ::_exit(0);
    }
    int status = 0;
    ::waitpid(child, &status, 0);
    EXPECT_TRUE(WIFSIGNALED(status) || WEXITSTATUS(status) == 0) << "a healthy disk refused a save";
    return WIFEXITED(status);
  }

  static void save(const fs::path& state, int count) {
    LocalStore local{state};
    if (count == 0 && local.sync().health != Health::kFine) ::_exit(1);
    for (int i = 0; i < count; ++i) {
      if (put(local, sample(1, acknowledged() + 1)).health != Health::kFine) ::_exit(1);
      ++acknowledged();
    }
  }

  // Each such run waits out the store's patience once.
  static bool deposit(const fs::path& state, int count, int step) {
    return run(step, [&] {
      const platform::Descriptor turn = Database::take_turn(state / kStoreFile, {});
      save(state, count);
    });
  }

  static void expect_to_outlast_a_cut(const fs::path& state) {
    disk::lose_power(state);
    for (const fs::path& deposit : find_deposits(state).files)
      disk::write_file(deposit, disk::read_file(lasting_copy(deposit)));
    if (!fs::exists(lasting_copy(state))) fs::remove_all(state);
    const Record found = stored_in(state)[1];
    EXPECT_GE(found.version, acknowledged()) << "an acknowledged record was lost";
    EXPECT_EQ(found, found.version > 0 ? sample(1, found.version) : Record{});
  }

  static std::uint64_t& acknowledged() {
    static void* const shared =
        ::mmap(nullptr, sizeof(std::uint64_t), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    return *static_cast<std::uint64_t*>(shared);
  }

  DepositPower() { acknowledged() = 0; }

  const ScratchFolder folder{"/dev/shm"};
};

TEST_F(DepositPower, LostAtEachStepOfADeposit) {
  int step = 0;
  for (bool finished = false; !finished && !HasFailure(); ++step) {
    SCOPED_TRACE(testing::Message() << "step " << step);
    const fs::path state = folder / std::to_string(step) / "state";
    acknowledged() = 0;
    run(kNever, [&] { save(state, 1); });
    finished = deposit(state, 2, step);
    expect_to_outlast_a_cut(state);
  }
  EXPECT_EQ(acknowledged(), 3);
  EXPECT_GT(step, 4);
}

// The holder made the folder, and has not flushed its name yet. Nor does a restore by `cp`.
TEST_F(DepositPower, LostAfterADepositInANewFolder) {
  const fs::path state = folder / "state";
  fs::create_directory(state);
  deposit(state, 1, kNever);
  ASSERT_EQ(acknowledged(), 1);
  expect_to_outlast_a_cut(state);
}

// A second program may finish what the killed one began, before the cut.
TEST_F(DepositPower, LostAtEachStepOfTakingItIn) {
  for (const int stored : {0, 1}) {
    const fs::path before = folder / ("before-" + std::to_string(stored));
    run(kNever, [&] { save(before / "state", stored); });
    deposit(before / "state", 1, kNever);
    for (const bool resumed : {false, true}) {
      int step = 0;
      for (bool finished = false; !finished && !HasFailure(); ++step) {
        SCOPED_TRACE(testing::Message()
                     << "step " << step << ", stored " << stored << ", resumed " << resumed);
        const ScratchFolder trial{"/dev/shm"};
        const fs::path state = trial / "copy" / "state";
        fs::copy(before, state.parent_path(), fs::copy_options::recursive);
        ASSERT_EQ(find_deposits(state).files.size(), 1);
        finished = run(step, [&] { save(state, 0); });
        if (resumed) run(kNever, [&] { save(state, 0); });
        EXPECT_TRUE(!(finished || resumed) || find_deposits(state).files.empty());
        expect_to_outlast_a_cut(state);
      }
      EXPECT_GT(step, 4);
    }
  }
}

}  // namespace
}  // namespace cotime::store

// NOLINTBEGIN(bugprone-reserved-identifier,cert-dcl37-c,cert-dcl51-cpp,readability-identifier-naming)
extern "C" int __wrap_fsync(int file) {
  cotime::store::take_step();
  cotime::store::note_flush(
      std::filesystem::read_symlink(std::string{cotime::platform::kOwnDescriptors} + std::to_string(file)));
  return 0;
}
// NOLINTEND(bugprone-reserved-identifier,cert-dcl37-c,cert-dcl51-cpp,readability-identifier-naming)
