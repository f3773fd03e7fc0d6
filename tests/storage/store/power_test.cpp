// A process that saves is killed before each of its disk operations in turn, and then the power is cut.
#include <gmock/gmock.h>
#include <sys/mman.h>
#include <sys/wait.h>

#include <csignal>
#include <functional>

#include "storage/store/samples.h"
#include "support/quiet_fork.h"
#include "support/scratch_folder.h"

namespace cotime::store {
namespace {

namespace disk = sim::disk;
namespace fs = std::filesystem;

class Power : public testing::Test {
 protected:
  // Saves `count` versions in a new process. False if it was killed, before its operation number `step`.
  bool run(const fs::path& state, int count, int step) {
    const pid_t child = quiet_fork();
    if (child == 0) {
      disk::install([&step](disk::Operation operation, const auto&) {
        if (operation != disk::Operation::kRead && step-- == 0) static_cast<void>(std::raise(SIGKILL));
        return disk::Faults{};
      });
      LocalStore local{state};
      if (local.sync().health != Health::kFine) ::_exit(1);
      acknowledged() = local.records().empty() ? 0 : local.records().at(1).version;  // A replica would.
      for (int i = 0; i < count; ++i) {
        if (put(local, sample(1, acknowledged() + 1)).health != Health::kFine) ::_exit(1);
        ++acknowledged();
      }
      ::_exit(0);
    }
    int status = 0;
    ::waitpid(child, &status, 0);
    EXPECT_TRUE(WIFSIGNALED(status) || WEXITSTATUS(status) == 0) << "a healthy disk refused a save";
    return WIFEXITED(status);
  }

  void expect_intact(const fs::path& state) {
    Records records = stored_in(state);
    const Record found = records[1];
    EXPECT_GE(found.version, acknowledged()) << "an acknowledged record was lost";
    EXPECT_EQ(found, found.version > 0 ? sample(1, found.version) : Record{});
  }

  // Calls `trial` for step 0, 1, ... until it says that the run was not cut short.
  int for_each_step(const std::function<bool(const fs::path&, int)>& trial) {
    for (int step = 0;; ++step) {
      SCOPED_TRACE(testing::Message() << "step " << step);
      const ScratchFolder folder{"/dev/shm"};
      acknowledged() = 0;
      if (trial(folder / "state", step) || HasFailure()) return step;
    }
  }

  static std::uint64_t& acknowledged() {
    static void* const shared =
        ::mmap(nullptr, sizeof(std::uint64_t), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    return *static_cast<std::uint64_t*>(shared);
  }

  static constexpr int kNever = -1;
};

TEST_F(Power, LostAtEachStepOfASave) {
  // With nothing stored a run starts by creating the database, and otherwise by checkpointing it.
  for (const int stored : {0, 2}) {
    for (const double kept_share : {0.0, 0.5, 1.0}) {
      const int steps = for_each_step([&](const fs::path& state, int step) {
        run(state, stored, kNever);
        const bool finished = run(state, 2, step);
        disk::lose_power(state, kept_share, step);
        expect_intact(state);
        run(state, 1, kNever);
        disk::lose_power(state);
        expect_intact(state);
        return finished;
      });
      EXPECT_GT(steps, 10);
    }
  }
}

TEST_F(Power, WhatAKilledRunLeftUnflushedIsFlushedBeforeItIsReported) {
  for_each_step([&](const fs::path& state, int step) {
    const bool finished = run(state, 2, step);
    run(state, 0, kNever);
    disk::lose_power(state);
    expect_intact(state);
    return finished;
  });
}

}  // namespace
}  // namespace cotime::store
