// The protocol of sd_notify(3) and sd_watchdog_enabled(3), against a socket that stands in for systemd's.
#include "common/platform/supervisor.h"

#include <gmock/gmock.h>
#include <unistd.h>

#include <array>
#include <cstdlib>
#include <fstream>
#include <string>
#include <vector>

#include "common/platform/descriptor.h"
#include "common/platform/socket_address.h"
#include "support/scratch_folder.h"

namespace cotime::platform {
namespace {

using namespace std::chrono_literals;

class Supervisor : public testing::Test {
 protected:
  void SetUp() override { forget(); }
  void TearDown() override { forget(); }

  static void forget() {
    for (const char* variable : {"NOTIFY_SOCKET", "WATCHDOG_USEC", "WATCHDOG_PID"}) ::unsetenv(variable);
  }

  static void set(const char* variable, const std::string& value) { ::setenv(variable, value.c_str(), 1); }

  void listen_at(std::string name) {
    set("NOTIFY_SOCKET", name);
    if (name.starts_with('@')) name.front() = '\0';
    const auto address = SocketAddress::of(name);
    listener = Descriptor{::socket(AF_UNIX, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0)};
    ASSERT_TRUE(address && ::bind(listener.get(), address->get(), address->size()) == 0);
  }

  std::vector<std::string> heard() {
    std::vector<std::string> states;
    std::array<char, 256> state{};
    for (ssize_t size = 0; (size = ::recv(listener.get(), state.data(), state.size(), 0)) >= 0;)
      states.emplace_back(state.data(), static_cast<std::size_t>(size));
    return states;
  }

  ScratchFolder scratch;
  Descriptor listener;
  std::string own_pid = std::to_string(::getpid());
  std::string sign_of_life = "WATCHDOG=1";
};

TEST_F(Supervisor, IsReachedByAPathOrAnAbstractName) {
  const std::string path = scratch.path() / "notify";
  for (const std::string& name : {path, "@" + path}) {
    listen_at(name);
    notify_supervisor("READY=1");
    send_sign_of_life();
    EXPECT_THAT(heard(), testing::ElementsAre("READY=1", sign_of_life));
  }
}

TEST_F(Supervisor, HearsOfReadinessOnceThoughItsQueueWasFull) {
  listen_at(scratch.path() / "notify");
  int room = 0;
  std::ifstream{"/proc/sys/net/unix/max_dgram_qlen"} >> room;
  for (int sent = 0; sent <= room; ++sent) send_sign_of_life();
  notify_supervisor("READY=1");
  send_sign_of_life();
  ASSERT_THAT(heard(), testing::Each(sign_of_life)) << "the queue had room";
  send_sign_of_life();
  send_sign_of_life();
  EXPECT_THAT(heard(), testing::ElementsAre("READY=1", sign_of_life, sign_of_life));
}

TEST_F(Supervisor, GetsNoSignOfLifeIfItWatchesAnotherProcess) {
  listen_at(scratch.path() / "notify");
  set("WATCHDOG_USEC", "1000000");
  set("WATCHDOG_PID", std::to_string(::getpid() + 1));
  EXPECT_EQ(supervisor_period(), std::nullopt);
  send_sign_of_life();
  EXPECT_THAT(heard(), testing::IsEmpty());

  set("WATCHDOG_PID", own_pid);
  EXPECT_EQ(supervisor_period(), 500ms);
  send_sign_of_life();
  EXPECT_THAT(heard(), testing::ElementsAre(sign_of_life));
}

TEST_F(Supervisor, HasAPeriodOnlyIfItsLimitIsANumber) {
  for (const char* limit : {"", "0", "-5", "1s", "18446744073709551615"}) {
    set("WATCHDOG_USEC", limit);
    EXPECT_EQ(supervisor_period(), std::nullopt) << limit;
  }
  set("WATCHDOG_USEC", "9000000000000000000");
  EXPECT_GT(supervisor_period(), 1h);
}

}  // namespace
}  // namespace cotime::platform
