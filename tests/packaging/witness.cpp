// Judges a clock against this machine's CLOCK_MONOTONIC_RAW, also when the clock is inside a VM.
//
//   witness local PAGE    reads the clock and judges it
//   witness relay FILE    in a VM: reads the clock, and posts each reading in FILE, which the host shares
//   witness judge FILE    on the host: judges the posted readings
//
// On SIGUSR1 a judge prints a line of JSON on the readings since the last such line.
#include <cotime.h>
#include <fmt/format.h>

#include <atomic>
#include <csignal>
#include <nlohmann/json.hpp>
#include <thread>

#include "common/base/errors.h"
#include "packaging/post.h"
#include "protocol/regions/regions.h"

namespace cotime {
namespace {

struct Tally {
  std::int64_t readings = 0;
  std::int64_t synced = 0;
  std::int64_t bounded = 0;
  std::int64_t dishonest = 0;
  std::int64_t backwards = 0;
  std::int64_t least_bound_ns = COTIME_UNBOUNDED;
  std::int64_t last_bound_ns = COTIME_UNBOUNDED;
  std::int64_t least_bracket_ns = INT64_MAX;
  std::uint32_t disruptions = 0;
  std::uint64_t epoch = 0;
  std::int64_t falls = 0;  // From one epoch to the next too, since this judge began.
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Tally, readings, synced, bounded, dishonest, backwards, least_bound_ns,
                                   last_bound_ns, least_bracket_ns, disruptions, epoch, falls)

std::atomic<bool> tally_wanted;

std::int64_t truth_ns() {
  timespec now{};
  static_cast<void>(::clock_gettime(CLOCK_MONOTONIC_RAW, &now));
  return now.tv_sec * 1'000'000'000 + now.tv_nsec;
}

class Judge {
 public:
  Judge() {
    static_cast<void>(std::signal(SIGUSR1, [](int) { tally_wanted = true; }));
    print();  // Shows that the signal is now safe to send.
  }

  void take(std::int64_t before, const cotime_reading& reading, std::int64_t after) {
    const bool synced = reading.status == COTIME_SYNCED;
    const bool bounded = reading.status != COTIME_UNSYNCED && reading.error_ns != COTIME_UNBOUNDED;
    const std::int64_t least_error = std::max(before - reading.time_ns, reading.time_ns - after);
    ++tally_.readings;
    tally_.synced += synced;
    tally_.bounded += bounded;
    if ((bounded && least_error > reading.error_ns) || (synced && reading.error_ns > 1000)) {
      if (++tally_.dishonest <= 10) {
        fmt::print(stderr, "read {} +- {} ns, {} ns after the last, in a bracket from {} to {}\n",
                   reading.time_ns, reading.error_ns, reading.time_ns - latest_ns_, before, after);
      }
    }
    tally_.backwards += reading.epoch == tally_.epoch && reading.time_ns < latest_ns_;
    tally_.falls += reading.time_ns < latest_ns_;
    tally_.epoch = reading.epoch;
    tally_.last_bound_ns = reading.error_ns;
    tally_.least_bound_ns = std::min(tally_.least_bound_ns, reading.error_ns);
    tally_.least_bracket_ns = std::min(tally_.least_bracket_ns, after - before);
    tally_.disruptions = reading.disruptions;
    latest_ns_ = reading.time_ns;
  }

  void answer_signal() {
    if (tally_wanted.exchange(false)) print();
  }

 private:
  void print() {
    fmt::print("{}\n",
               nlohmann::json(std::exchange(tally_, {.epoch = tally_.epoch, .falls = tally_.falls})).dump());
    if (std::fflush(stdout) != 0) throw_errno("cannot print");
  }

  Tally tally_;
  std::int64_t latest_ns_ = 0;
};

cotime_clock* open_clock(const char* page) {
  cotime_clock* clock = nullptr;
  if (const int result = cotime_open(page, &clock); result != 0)
    throw std::runtime_error(cotime_strerror(result));
  return clock;
}

[[noreturn]] void judge_local(const char* page) {
  cotime_clock* const clock = open_clock(page);
  for (Judge judge;; judge.answer_signal()) {
    const std::int64_t before = truth_ns();
    const cotime_reading reading = cotime_now(clock);
    judge.take(before, reading, truth_ns());
    std::this_thread::sleep_for(std::chrono::microseconds{100});
  }
}

[[noreturn]] void relay(Post& post) {
  cotime_clock* const clock = open_clock(nullptr);
  for (;;) {
    if (post.may_read()) post.send(cotime_now(clock));
  }
}

[[noreturn]] void judge_posts(Post& post) {
  std::int64_t before = post.is_free() ? truth_ns() : 0;
  for (Judge judge;; judge.answer_signal()) {
    if (post.is_free()) {
      std::this_thread::yield();
      continue;
    }
    judge.take(before, post.reading, truth_ns());
    before = truth_ns();
    ++post.judged;
  }
}

int witness(std::string_view role, const char* path) {
  if (role == "local") judge_local(path);
  // The post is a pmem device, whose data the host finds further into the file.
  const platform::Mapping shared{path, platform::Access::kWrite, sizeof(Post), regions::region_offset(path)};
  if (role == "relay") relay(shared.as<Post>());
  if (role == "judge") judge_posts(shared.as<Post>());
  throw BadInput("the role must be local, relay or judge");
}

}  // namespace
}  // namespace cotime

int main(int argc, char** argv) {
  return cotime::exit_code_of("witness", [&] {
    if (argc != 3) throw cotime::BadInput("usage: witness local|relay|judge FILE");
    return cotime::witness(argv[1], argv[2]);
  });
}
