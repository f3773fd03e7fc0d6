// One guest's applications: processes, some of them confined, that use the clock in every way, and write down
// what they got. It judges nothing.
//
//   audit-recorder FOLDER COTIME_TOOL READS_PER_S CALIBRATION_CALLS_PER_S
#include <cotime.h>
#include <fcntl.h>
#include <poll.h>
#include <sys/mman.h>
#include <sys/timerfd.h>
#include <sys/wait.h>
#include <unistd.h>
#include <x86intrin.h>

#include <atomic>
#include <cmath>
#include <cstdio>
#include <cstdlib>
#include <ctime>
#include <optional>
#include <random>
#include <thread>
#include <utility>
#include <vector>

#include "confinement.h"
#include "records.h"

namespace audit {
namespace {

std::int64_t truth(clockid_t clock = CLOCK_MONOTONIC_RAW) {
  timespec now{};
  static_cast<void>(::clock_gettime(clock, &now));
  return now.tv_sec * 1'000'000'000 + now.tv_nsec;
}

[[noreturn]] void fail(const char* what) {
  std::perror(what);
  std::_Exit(3);
}

void nap(double seconds) { std::this_thread::sleep_for(std::chrono::duration<double>(seconds)); }

// Each decade is as likely as the next.
double spread(double least, double most) {
  thread_local std::mt19937_64 random(static_cast<std::uint64_t>(truth()));
  return least * std::pow(most / least, std::generate_canonical<double, 53>(random));
}

int open_to_append(const std::string& path) {
  const int file = ::open(path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644);
  if (file < 0) fail(path.c_str());
  return file;
}

void append(int file, const std::string& bytes) {
  if (::write(file, bytes.data(), bytes.size()) != std::ssize(bytes)) fail("cannot write a record");
}

cotime_clock* open_clock() {
  cotime_clock* clock = nullptr;
  while (cotime_open(nullptr, &clock) != 0) nap(0.002);
  return clock;
}

Record record_of(Kind kind, std::int64_t before, std::int64_t after, const cotime_reading& reading) {
  return {before,
          after - before,
          reading.time_ns - before,
          reading.error_ns,
          0,
          kind,
          reading.status,
          reading.disruptions,
          static_cast<std::int64_t>(reading.epoch)};
}

enum class Habit : std::uint8_t { kPlain, kReopens, kStarves };

class Application {
 public:
  Application(cotime_clock* clock, std::atomic<std::int64_t>& highest, int file)
      : clock_(clock), highest_(&highest), file_(file) {}

  // Bursts of 4 to 1,200 reads, 210 on average. After a disruption they come closer, to watch the slew.
  [[noreturn]] void read(double reads_per_s, Habit habit = Habit::kPlain) {
    const double pause = 210 / reads_per_s;
    for (int hurry = 0;; --hurry) {
      if (habit == Habit::kReopens && spread(1, 1000) < 2) reopen();
      if (habit == Habit::kStarves) allow_descriptors(truth() % 3'700'000'000 > 3'000'000'000);
      const std::uint32_t disruptions = last_.disruptions;
      for (auto left = std::lround(spread(4, 1200)); left > 0; --left) now();
      ask_until();
      stamp();
      if (last_.status != COTIME_UNSYNCED) translate();
      if (last_.disruptions != disruptions) hurry = 30;
      flush();
      nap(hurry > 0 ? spread(0.0005, 0.004) : pause * spread(0.4, 2));
    }
  }

  // An event loop. A watch sees its own first reading, so the loop notes one on each side of the opening.
  [[noreturn]] void watch() {
    for (;;) {
      const std::int64_t notice = std::llround(spread(1e7, 2e10));
      const std::int64_t interval = std::llround(spread(1e7, 1e9));
      cotime_watch* watch = nullptr;
      now();
      const cotime_reading opening = last_;
      if (cotime_watch_open(clock_, notice, interval, &watch) != 0) fail("cotime_watch_open");
      now();
      if (last_.disruptions == opening.disruptions && last_.status == opening.status) {
        for (const std::int64_t end = truth() + 5'000'000'000; truth() < end;) look(watch, notice, interval);
      }
      cotime_watch_close(watch);
    }
  }

  [[noreturn]] void fire() {
    for (bool by_address = false;; by_address = !by_address) {
      now();
      const std::int64_t deadline = last_.time_ns + std::llround(spread(2e4, 3e7)) - 50'000;
      const std::int64_t tolerance = std::llround(spread(100, 1e6));
      const std::int64_t max_error = spread(1, 100) < 10  ? 1000
                                     : spread(1, 100) < 3 ? COTIME_UNBOUNDED
                                                          : std::llround(spread(200, 1e6));
      int result = 0;
      Record record = observe(kWait, [&] {
        cotime_reading woke{};
        // A plain call is compiled from the header. Other languages call the library's function.
        result = by_address ? (&cotime_wait_until)(clock_, deadline, tolerance, max_error, &woke)
                            : cotime_wait_until(clock_, deadline, tolerance, max_error, &woke);
        return woke;
      });
      record[kDeadline] = deadline;
      record[kTolerance] = tolerance;
      record[kMaxError] = max_error;
      record[kResult] = result;
      encoder_.add(record);
      flush();
      nap(spread(0.03, 0.3));
    }
  }

 private:
  template <class Call>
  Record observe(Kind kind, const Call& call) {
    std::int64_t floor = highest_->load();
    const std::int64_t before = truth();
    const cotime_reading reading = call();
    Record record = record_of(kind, before, truth(), reading);
    record[kFloor] = floor > last_.time_ns ? floor : 0;
    last_ = reading;
    while (floor < reading.time_ns && !highest_->compare_exchange_weak(floor, reading.time_ns)) {
    }
    return record;
  }

  void now() {
    encoder_.add(observe(kNow, [&] { return cotime_now(clock_); }));
  }

  void reopen() {
    cotime_clock* fresh = nullptr;
    if (cotime_open(nullptr, &fresh) != 0) return;
    cotime_close(std::exchange(clock_, fresh));
    encoder_.add(record_of(kOpened, truth(), truth(), {}));
  }

  void ask_until() {
    const std::int64_t until = cotime_synced_until(clock_);
    Record record = observe(kPromise, [&] { return cotime_now(clock_); });
    record[kDeadline] = until;
    encoder_.add(record);
  }

  void look(cotime_watch* watch, std::int64_t notice, std::int64_t interval) {
    int result = 0;
    std::int64_t until = 0;
    Record record = observe(kWatch, [&] {
      cotime_reading reading{};
      result = cotime_watch_check(watch, &reading, &until);
      return reading;
    });
    record[kDeadline] = until;
    record[kTolerance] = notice;
    record[kMaxError] = interval;
    record[kResult] = result;
    encoder_.add(record);
    flush();

    // When the loop wakes is the scheduler's affair, but when the descriptor becomes ready is not.
    pollfd news{cotime_watch_fd(watch), POLLIN, 0};
    itimerspec timer{};
    if (::timerfd_gettime(news.fd, &timer) != 0) fail("timerfd_gettime");
    record[kKind] = kTimer;
    record[kDeadline] = timer.it_value.tv_sec * 1'000'000'000 + timer.it_value.tv_nsec;
    record[kResult] = ::poll(&news, 1, 3000);
    if (record[kResult] == 0) record[kResult] = ::poll(&news, 1, 100);  // Both may have ended in one pause.
    encoder_.add(record);
  }

  struct Moment {
    bool tai;
    std::int64_t taken, before, after;
    cotime_reading reading;
  };

  void add_translation(Kind kind, const Moment& moment) {
    cotime_reading out{};
    const int result = (moment.tai ? cotime_to_tai : cotime_to_utc)(clock_, &moment.reading, &out);
    Record record = record_of(kind, moment.before, moment.after, result == 0 ? out : cotime_reading{});
    record[kResult] = result;
    record[kDeadline] = moment.taken;
    encoder_.add(record);
  }

  // UTC and TAI in turn, both ways. Some readings are translated again up to 5 s later.
  void translate() {
    tai_ = !tai_;
    const clockid_t system = tai_ ? CLOCK_TAI : CLOCK_REALTIME;
    const std::int64_t taken = truth();
    const std::int64_t before = truth(system);
    const cotime_reading reading = cotime_now(clock_);
    const Moment moment{tai_, taken, before, truth(system), reading};
    add_translation(kUtc, moment);
    if (kept_ && taken > translate_at_) add_translation(kLateUtc, *std::exchange(kept_, std::nullopt));
    if (!kept_) {
      kept_ = moment;
      translate_at_ = truth() + std::llround(spread(2e7, 5e9));
    }

    const std::int64_t from = truth();
    const std::int64_t shown = truth(system);
    const std::int64_t until = truth();
    cotime_reading back{};
    if ((tai_ ? cotime_from_tai : cotime_from_utc)(clock_, shown, &back) == 0)
      encoder_.add(record_of(kFromUtc, from, until, back));
  }

  // Some are converted at once, and some when they are older than the page's history.
  void stamp() {
    const std::int64_t before = truth();
    _mm_lfence();  // The stamp has no fence of its own.
    stamps_.push_back(cotime_stamp_now(clock_));
    brackets_.emplace_back(before, truth());
    if (before < convert_at_) return;
    std::vector<cotime_reading> readings(stamps_.size());
    cotime_convert(clock_, stamps_.data(), stamps_.size(), readings.data());
    for (std::size_t i = 0; i < readings.size(); ++i)
      encoder_.add(record_of(kStamp, brackets_[i].first, brackets_[i].second, readings[i]));
    stamps_.clear();
    brackets_.clear();
    // No longer than the reader has lived, so that a short life has conversions too.
    convert_at_ = before + std::min<std::int64_t>(std::llround(spread(1e7, 1.2e10)), before - born_);
  }

  void flush() {
    append(file_, encoder_.bytes);
    encoder_.bytes.clear();
  }

  cotime_clock* clock_;
  std::atomic<std::int64_t>* highest_;
  int file_;
  Encoder encoder_;
  cotime_reading last_{};
  std::vector<cotime_stamp> stamps_;
  std::vector<std::pair<std::int64_t, std::int64_t>> brackets_;
  std::int64_t born_ = truth();
  std::int64_t convert_at_ = 0;
  bool tai_ = false;
  std::optional<Moment> kept_;
  std::int64_t translate_at_ = 0;
};

// A line for each call: the verb, the truth before and after, the exit code, and what it printed.
[[noreturn]] void call_calibration(const std::string& path, const std::string& tool, double calls_per_s) {
  const int file = open_to_append(path);
  if (::setenv("AUDIT_TOOL", tool.c_str(), 1) != 0) fail("setenv");
  nap(spread(0.2, 1));
  for (bool saves = false;; saves = !saves) {
    const std::string verb = saves ? "save" : "show";
    const std::int64_t before = truth();
    FILE* pipe = ::popen(("exec \"$AUDIT_TOOL\" calibration " + verb + " --json 2>&1").c_str(), "r");
    if (pipe == nullptr) fail("popen");
    std::string line = " ";
    for (int c = 0; (c = std::fgetc(pipe)) != EOF;) line += c == '\n' ? ' ' : static_cast<char>(c);
    const int status = ::pclose(pipe);
    line.insert(0, verb + " " + std::to_string(before) + " " + std::to_string(truth()) + " " +
                       std::to_string(WIFEXITED(status) ? WEXITSTATUS(status) : -WTERMSIG(status)));
    append(file, line + "\n");
    nap(spread(0.4, 2) / calls_per_s);
  }
}

}  // namespace
}  // namespace audit

int main(int argc, char** argv) {
  using audit::Application;
  const std::vector<std::string> arguments(argv, argv + argc);
  if (arguments.size() != 5) {
    static_cast<void>(
        std::fputs("usage: audit-recorder FOLDER COTIME_TOOL READS_PER_S CALIBRATION_CALLS_PER_S\n", stderr));
    return 2;
  }
  const std::string boot = arguments[1] + "/" + std::to_string(audit::truth());
  const double each = std::stod(arguments[3]) / 6;
  void* shared = ::mmap(nullptr, 4096, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (shared == MAP_FAILED) audit::fail("mmap");
  auto& highest = *new (shared) std::atomic<std::int64_t>(0);

  cotime_clock* clock = audit::open_clock();
  if (::fork() == 0)
    audit::call_calibration(arguments[1] + "/calibration", arguments[2], std::stod(arguments[4]));
  const auto file = [&](const std::string& name) {
    return audit::open_to_append(boot + "-" + name + ".rec");
  };
  if (::fork() == 0) Application(clock, highest, file("starved")).read(each, audit::Habit::kStarves);
  for (const std::string name : {"nobody", "sandboxed"}) {
    if (::fork() != 0) continue;
    cotime_close(clock);
    const std::array files{file(name + "-a"), file(name + "-b")};
    const int confined = audit::open_to_append(arguments[1] + "/confined");
    if (name == "sandboxed" && audit::hide_region(std::getenv("COTIME_CLOCK")))
      audit::append(confined, "sandboxed\n");
    if (audit::become_nobody()) audit::append(confined, "unprivileged\n");
    cotime_clock* own = audit::open_clock();
    // Two threads on one handle, or one of them on ever new ones.
    cotime_clock* second = name == "nobody" ? own : audit::open_clock();
    const audit::Habit habit = name == "nobody" ? audit::Habit::kPlain : audit::Habit::kReopens;
    const std::jthread other([&] { Application(second, highest, files[1]).read(each, habit); });
    Application(own, highest, files[0]).read(each);
  }
  const std::jthread actuator([&] { Application(clock, highest, file("actuator")).fire(); });
  const std::jthread watcher([&] { Application(clock, highest, file("watcher")).watch(); });
  const std::jthread reader([&] { Application(clock, highest, file("first")).read(each); });

  // The children never end by themselves. A sweep that kills them first ends this process within a moment.
  int status = 0;
  ::wait(&status);
  const int signal = WIFSIGNALED(status) ? WTERMSIG(status) : 0;
  if (signal != SIGKILL && signal != SIGTERM)
    audit::append(audit::open_to_append(arguments[1] + "/crashes"), std::to_string(audit::truth()) + "\n");
  std::_Exit(0);
}
