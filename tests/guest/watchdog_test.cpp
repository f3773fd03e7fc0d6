#include "guest/watchdog.h"

#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "platform/scheduling.h"

namespace cotime::guest {
namespace {

using namespace std::chrono_literals;

constexpr Nanos kStep = 100ms;

// A process that feeds its watchdog for ever, in a group of its own.
pid_t start_agent() {
  const pid_t agent = ::fork();
  if (agent != 0) {
    ::setpgid(agent, agent);
    platform::sleep_for(3 * kStep);
    return agent;
  }
  ::setpgid(0, 0);
  for (Watchdog watchdog(kStep);; platform::sleep_for(1ms)) watchdog.feed();
}

int fatal_signal(pid_t agent) {
  int status = 0;
  ::waitpid(agent, &status, 0);
  return WTERMSIG(status);
}

TEST(Watchdog, KillsAnAgentThatHangs) {
  const pid_t agent = start_agent();
  ::kill(agent, SIGSTOP);
  EXPECT_EQ(fatal_signal(agent), SIGKILL);
}

TEST(Watchdog, SparesOneWhoseWholeGuestWasPaused) {
  const pid_t agent = start_agent();
  ::kill(-agent, SIGSTOP);
  platform::sleep_for(6 * kStep);
  ::kill(-agent, SIGCONT);
  platform::sleep_for(2 * kStep);
  ::kill(agent, SIGTERM);
  EXPECT_EQ(fatal_signal(agent), SIGTERM);
}

}  // namespace
}  // namespace cotime::guest
