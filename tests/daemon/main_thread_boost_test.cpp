#include "daemon/serve/main_thread_boost.h"

#include <gtest/gtest.h>
#include <sched.h>

#include <thread>

#include "common/platform/scheduling.h"

namespace cotime::host {
namespace {

using namespace std::chrono_literals;

constexpr HostTime kLastPass{100s};

bool is_real_time() { return (::sched_getscheduler(0) & ~SCHED_RESET_ON_FORK) == SCHED_FIFO; }

// Each has a thread of its own, which stands in for the main one.
template <class Body>
void with_boost(bool permitted, Body body) {
  if (platform::granted_priority(1) == 0) GTEST_SKIP() << "needs real-time priority";
  std::jthread([&] {
    MainThreadBoost main_boost(permitted, kLastPass);
    body(main_boost);
  }).join();
}

TEST(MainThreadsBoost, IsNotMadeWhileItKeepsUp) {
  with_boost(true, [](MainThreadBoost& main_boost) {
    for (Nanos time{}; time < 2s; time += 10ms) {
      if (time % 250ms == 0ms) main_boost.note_pass(kLastPass + time);
      main_boost.tend(kLastPass + time);
      EXPECT_FALSE(is_real_time());
    }
  });
}

TEST(MainThreadsBoost, LastsHalfOfTheTimeForWhichItIsOverdueIfItIsPermitted) {
  for (const bool permitted : {true, false}) {
    with_boost(permitted, [permitted](MainThreadBoost& main_boost) {
      Nanos lent{};
      for (Nanos time = 1s; time < 3s; time += 10ms) {
        main_boost.tend(kLastPass + time);
        if (is_real_time()) lent += 10ms;
      }
      EXPECT_EQ(lent, permitted ? 1s : 0s);
    });
  }
}

TEST(MainThreadsBoost, DoesNotLastWhileTheReferenceCannotBeRead) {
  constexpr HostTime kUnreadable{-1ns};
  for (const Nanos last_look : {10ms, 1000ms}) {  // The second finds the thread overdue.
    with_boost(true, [=](MainThreadBoost& main_boost) {
      main_boost.tend(kLastPass + last_look);
      main_boost.tend(kUnreadable);
      main_boost.note_pass(kUnreadable);
      EXPECT_FALSE(is_real_time());
    });
  }
}

TEST(MainThreadsBoost, IsNotInheritedAndEndsThoughNoResponderRunsAgain) {
  with_boost(true, [](MainThreadBoost& main_boost) {
    main_boost.tend(kLastPass + 1s);
    EXPECT_TRUE(is_real_time());
    std::jthread([] { EXPECT_FALSE(is_real_time()); }).join();
    main_boost.note_pass(kLastPass + 1100ms);
    EXPECT_FALSE(is_real_time());
  });
}

}  // namespace
}  // namespace cotime::host
