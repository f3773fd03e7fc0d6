#include "common/control/control.h"

#include <gmock/gmock.h>
#include <sys/syscall.h>

#include <future>
#include <latch>
#include <thread>

#include "common/control/wire.h"
#include "support/scratch_folder.h"

namespace cotime::control {
namespace {

using nlohmann::json;
using testing::HasSubstr;
using testing::ThrowsMessage;
using namespace std::chrono_literals;

struct Control : testing::Test {
  Control() {
    add("echo", [](const json& request) { return request; }, Allow::kAnyone);
  }
  void add(const std::string& command, Handler handler, Allow allow = Allow::kOwner) {
    server.reset();
    commands.by_name[command] = {std::move(handler), allow};
    commands.ending = false;
    server.emplace(clock, commands);
  }
  json ask(const std::string& command, std::chrono::milliseconds timeout = 20s) {
    return call(clock, {{"command", command}}, timeout);
  }
  Protocol::endpoint endpoint() { return {socket_path(clock).string()}; }

  ScratchFolder folder;
  std::filesystem::path clock = folder / "clock";
  Commands commands;
  std::optional<Server> server;
};

TEST_F(Control, WorksAtPathsTooLongForASocketAddress) {
  clock = folder / std::string(200, 'f') / std::string(200, 'c');
  std::filesystem::create_directory(clock.parent_path());
  add("seven", [](const json&) { return 7; });
  EXPECT_EQ(ask("seven"), 7);
}

TEST_F(Control, PassesFailuresOnWithTheirKind) {
  add("bad", [](const json&) -> json { throw BadInput("no such key"); });
  add("fail", [](const json&) -> json { throw std::runtime_error("disk \xff full"); });
  EXPECT_THAT([&] { ask("bad"); }, ThrowsMessage<BadInput>("no such key"));
  EXPECT_THAT([&] { ask("fail"); }, ThrowsMessage<Failed>(HasSubstr("full")));
  EXPECT_THAT([&] { ask("other"); }, ThrowsMessage<Failed>(HasSubstr("no command \"other\"")));
}

TEST_F(Control, RefusesMalformedAndOversizedRequests) {
  for (const std::string& line : {std::string{"{"}, std::string{"[]"}, std::string{R"({"command":1})"},
                                  std::string(kMaxRequestBytes + 100, '['), std::string(1 << 20, '[')}) {
    Protocol::iostream stream{endpoint()};
    stream << line << '\n' << std::flush;
    std::string reply;
    std::getline(stream, reply);
    EXPECT_THAT(reply, HasSubstr("at most 4096 bytes"));
  }
}

TEST_F(Control, SlowHandlersAndSilentClientsBlockNobody) {
  std::latch entered{1};
  std::latch release{1};
  add("slow", [&](const json&) {
    entered.count_down();
    release.wait();
    return 1;
  });
  const Protocol::iostream silent{endpoint()};
  EXPECT_THAT([&] { ask("slow", 200ms); }, ThrowsMessage<Unreachable>(HasSubstr("timed out")));
  entered.wait();
  EXPECT_EQ(ask("echo").at("command"), "echo");

  auto ended = std::async(std::launch::async, [&] { server.reset(); });
  while (!commands.ending) std::this_thread::sleep_for(1ms);
  EXPECT_EQ(ended.wait_for(50ms), std::future_status::timeout);
  release.count_down();
  ended.get();
  EXPECT_THROW(ask("echo"), Unreachable);
}

TEST_F(Control, OtherUsersMayLookButNotChange) {
  if (::geteuid() != 0) GTEST_SKIP() << "only root can act as another user";
  std::filesystem::permissions(folder.path(), static_cast<std::filesystem::perms>(0755));
  add("change", [](const json&) { return 1; });
  std::jthread([&] {
    constexpr uid_t kNobody = 65534;
    ASSERT_EQ(::syscall(SYS_setresuid, -1, kNobody, -1), 0);  // The bare call changes only this thread.
    EXPECT_EQ(ask("echo").at("command"), "echo");
    EXPECT_THAT([&] { ask("change"); }, ThrowsMessage<Failed>(HasSubstr("permission denied")));
  }).join();
}

}  // namespace
}  // namespace cotime::control
