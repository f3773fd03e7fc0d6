#include "storage/events/files.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/resource.h>

#include <latch>
#include <thread>

#include "common/platform/descriptor.h"
#include "common/platform/detached.h"
#include "storage/events/incident.h"
#include "storage/events/writer.h"
#include "support/scratch_folder.h"

namespace cotime::events {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kMostBytes = std::size_t{2} << 20;

std::string event(int number) {
  return nlohmann::json{{"n", number}, {"pad", std::string(4000, 'x')}}.dump();
}

TEST(EventFiles, StayWithinTheirBoundAndKeepTheNewestInOrder) {
  const ScratchFolder state;
  int written = 0;
  for (int batch = 0; batch < 20; ++batch) {
    std::vector<std::string> lines(50);
    for (std::string& line : lines) line = event(written++);
    append_events(state.path(), lines, kMostBytes);
  }

  std::uintmax_t bytes = 0;
  for (const auto& file : fs::directory_iterator(state.path())) bytes += file.file_size();
  EXPECT_LE(bytes, kMostBytes);
  const auto events = read_events(state.path());
  ASSERT_GT(events.size(), 380);
  int expected = written - static_cast<int>(events.size());
  for (const nlohmann::json& kept : events) ASSERT_EQ(kept.at("n"), expected++);
}

TEST(EventFiles, WritersThatFindAFileFullTogetherRotateItOnce) {
  constexpr int kWriters = 16;
  constexpr int kFull = 130;
  for (int trial = 0; trial < 10; ++trial) {
    const ScratchFolder state;
    std::vector<std::string> lines(kFull);
    for (int number = 0; std::string & line : lines) line = event(number++);
    append_events(state.path(), lines, kMostBytes);
    std::latch together(kWriters);
    std::vector<std::jthread> writers(kWriters);
    for (int number = kFull; std::jthread & writer : writers) {
      writer = std::jthread([&, line = event(number++)] {
        together.arrive_and_wait();
        append_events(state.path(), {line}, kMostBytes);
      });
    }
    writers.clear();
    ASSERT_EQ(read_events(state.path()).size(), kFull + kWriters);
    ASSERT_TRUE(fs::exists(state / "events.1.jsonl"));
    ASSERT_FALSE(fs::exists(state / "events.2.jsonl"));
  }
}

TEST(EventFiles, AFullFileIsLeftToTheWriterThatIsRotatingItButToNoReader) {
  for (const short type : std::initializer_list<short>{F_WRLCK, F_RDLCK}) {
    const ScratchFolder state;
    append_events(state.path(), {event(0)}, 20'000);
    const auto other = platform::Descriptor::open(state / "events.jsonl", O_RDWR);
    struct flock lock{.l_type = type};
    ASSERT_EQ(::fcntl(other.get(), F_OFD_SETLK, &lock), 0);
    append_events(state.path(), {event(1)}, 20'000);
    EXPECT_EQ(fs::exists(state / "events.1.jsonl"), type == F_RDLCK);
    EXPECT_EQ(read_events(state.path()).size(), 2);
  }
}

TEST(EventFiles, ALineThatWasCutShortCostsOnlyItself) {
  const ScratchFolder state;
  append_events(state.path(), {event(0), event(1)}, kMostBytes);
  fs::resize_file(state / "events.jsonl", fs::file_size(state / "events.jsonl") - 100);
  append_events(state.path(), {event(2)}, kMostBytes);

  const auto events = read_events(state.path());
  ASSERT_EQ(events.size(), 2);
  EXPECT_EQ(events[0].at("n"), 0);
  EXPECT_EQ(events[1].at("n"), 2);
}

TEST(EventFiles, AreReadByAThreadWithDescriptorsOfItsOwn) {
  const ScratchFolder state;
  append_events(state.path(), {event(0)}, kMostBytes);
  const auto other = platform::Descriptor::open("/dev/null", O_RDONLY);  // Has the number that the log gets.

  EXPECT_EQ(platform::run_detached([&] { return read_events(state.path()); }).get().size(), 1);
}

TEST(EventFiles, AFileTooLargeToBeALogIsRefused) {
  const ScratchFolder state;
  append_events(state.path(), {event(0)}, kMostBytes);
  fs::resize_file(state / "events.jsonl", (std::size_t{64} << 20) + 1);

  EXPECT_THROW((void)read_events(state.path()), std::runtime_error);
}

TEST(EventFiles, ABatchThatWasWrittenAgainIsReadOnce) {
  const ScratchFolder state;
  append_events(state.path(), {event(0), event(1)}, kMostBytes);
  append_events(state.path(), {event(0), event(1), event(2)}, kMostBytes);

  const auto events = read_events(state.path());
  ASSERT_EQ(events.size(), 3);
  for (int number = 0; number < 3; ++number) EXPECT_EQ(events[number].at("n"), number);
}

TEST(EventFiles, TheEndOfALogOfIncidentsIsTheSameAsIfAllWereRead) {
  const ScratchFolder log;
  std::vector<std::string> lines;
  for (std::uint64_t number = 1; number <= 300; ++number) {
    const Nanos began = number * std::chrono::seconds{10};
    for (const auto length : {std::optional<Nanos>{}, std::optional<Nanos>{std::chrono::seconds{5}}}) {
      nlohmann::json line = describe(Incident{{1, true, number}, "marker", began, length});
      line["logged_utc_ns"] = (began + length.value_or(Nanos{})).count();
      lines.push_back(line.dump());
    }
  }
  append_events(log.path(), lines, std::size_t{128} << 10);

  EXPECT_EQ(standing(read_incidents(log.path(), SIZE_MAX)).size(), 300);
  for (const auto& read :
       {read_incidents(log.path(), 100), read_incidents(log.path(), SIZE_MAX, std::chrono::seconds{2014})}) {
    const std::vector<Incident> end = standing(read);
    ASSERT_GE(end.size(), 100);
    EXPECT_LT(end.size(), 150);
    EXPECT_EQ(end[end.size() - 100].key.number, 201);
    for (const Incident& incident : end) EXPECT_TRUE(incident.length);
  }
}

TEST(EventFiles, AFullDiskIsAnError) {
  const ScratchFolder state;
  rlimit before{};
  ::getrlimit(RLIMIT_FSIZE, &before);
  const rlimit little{100, before.rlim_max};
  ::setrlimit(RLIMIT_FSIZE, &little);
  bool failed = false;
  try {
    append_events(state.path(), {event(0)}, kMostBytes);
  } catch (const std::system_error&) {
    failed = true;
  }
  ::setrlimit(RLIMIT_FSIZE, &before);
  EXPECT_TRUE(failed);
}

TEST(EventFiles, ABatchThatFailsAgainAndAgainPushesNothingOut) {
  constexpr std::size_t kFileBytes = 16'000;
  const ScratchFolder state;
  append_events(state.path(), {event(0)}, 4 * kFileBytes);
  const std::vector batch{event(1), nlohmann::json{{"pad", std::string(kFileBytes, 'x')}}.dump()};
  rlimit before{};
  ::getrlimit(RLIMIT_FSIZE, &before);
  const rlimit little{kFileBytes - 1, before.rlim_max};
  ::setrlimit(RLIMIT_FSIZE, &little);
  int failures = 0;
  for (int attempt = 0; attempt < 10; ++attempt) {
    try {
      append_events(state.path(), batch, 4 * kFileBytes);
    } catch (const std::system_error&) {
      ++failures;
    }
  }
  ::setrlimit(RLIMIT_FSIZE, &before);

  ASSERT_EQ(failures, 10);
  const auto events = read_events(state.path());
  ASSERT_FALSE(events.empty());
  EXPECT_EQ(events.front().at("n"), 0);
  EXPECT_EQ(fs::file_size(state / "events.jsonl"), 0U);
}

TEST(EventFiles, ALossIsToldOnceAtItsGapAndInItsOwnLog) {
  const ScratchFolder state;
  Writer writer({[&](const auto& guest, const auto& lines) {
    append_events(state.path() / guest, lines, kMostBytes);
  }});
  const auto flush = [&] {
    for (writer.write(); !writer.unwritten().empty(); std::this_thread::yield()) writer.collect();
  };
  for (int number = 0; number < 200; ++number) writer.add("press", {{"n", number}});
  flush();
  writer.add("press", {{"n", 200}});
  writer.add("lathe", {{"n", 0}});
  flush();

  for (const char* guest : {"press", "lathe"}) {
    int next = 0;
    for (const nlohmann::json& line : read_events(state / guest)) {
      ASSERT_EQ(line.value("lost", 0), line.at("n").get<int>() - next) << guest << line;
      next = line.at("n").get<int>() + 1;
    }
    EXPECT_GT(next, 0);
  }
  EXPECT_GT(read_events(state / "press").front().value("lost", 0), 0);
}

TEST(EventFiles, NoLinkIsWrittenThrough) {
  const ScratchFolder state;
  fs::create_symlink(state / "victim", state / "events.jsonl");
  EXPECT_ANY_THROW(append_events(state.path(), {"{}"}, kMostBytes));
  EXPECT_FALSE(fs::exists(state / "victim"));
}

}  // namespace
}  // namespace cotime::events
