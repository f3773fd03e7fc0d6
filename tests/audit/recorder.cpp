// One guest's applications: processes, most of them confined, that use the clock in every way.
//
//   audit-recorder FOLDER COTIME_TOOL READS_PER_S CALIBRATION_CALLS_PER_S [light | all COMMAND...]
//
// FOLDER's name ends in a dash and the guest's number. `light` is only a member and an observer. `all` adds a
// bridge, an event loop and COMMAND, which is given the start of this boot's file names.
#include <sys/mman.h>
#include <sys/wait.h>

#include <functional>

#include "application.h"
#include "converters.h"
#include "cycles.h"

namespace audit {
namespace {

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

class Guest {
 public:
  Guest(std::string folder, double reads_per_s)
      : folder_(std::move(folder)), boot_(folder_ + "/" + std::to_string(truth())), each_(reads_per_s / 10) {
    void* shared =
        ::mmap(nullptr, sizeof(HighWater), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    if (shared == MAP_FAILED) fail("mmap");
    highest_ = static_cast<HighWater*>(shared);
  }

  void start_light(cotime_clock* clock) {
    note(true, "light");
    process([&] {
      const int records = file("nobody-a");
      note(become_nobody(), "unprivileged");
      Application(open_clock(), *highest_, records).read(each_);
    });
    std::thread([=, this] { application(clock, "first").read(each_); }).detach();
  }

  void start_more(cotime_clock* clock, std::vector<char*> command) {
    note(true, "scripted");
    process([&] {
      command.insert(command.end(), {boot_.data(), nullptr});
      ::execv(command[0], command.data());
      fail(command[0]);
    });
    process([&] {
      const std::jthread bridges([&] { cross_bridges(clock, RecordWriter(file("bridge"))); });
      poll_cycles(clock, RecordWriter(file("event-loop")));
    });
  }

  void start_usual(cotime_clock* clock) {
    process([&] { application(clock, "starved").read(each_, Habit::kStarves); });
    process([&] { pair("nobody", Habit::kPlain); });
    process([&] { pair("sandboxed", Habit::kReopens); });
    process([&] { chrooted(); });
    process([&] { sealed(); });
    process([&] { shifted(); });
    process([&] { real_time(); });
    std::thread([=, this] { application(clock, "actuator").fire(); }).detach();
    std::thread([=, this] { application(clock, "watcher").watch(); }).detach();
    std::thread([=, this] { application(clock, "first").read(each_); }).detach();
  }

  static void process(const std::function<void()>& life) {
    if (::fork() != 0) return;
    life();
    std::_Exit(0);
  }

  // The children never end by themselves. A sweep that kills them first ends this process within a moment.
  [[noreturn]] void watch_children() const {
    int status = 0;
    ::wait(&status);
    const int signal = WIFSIGNALED(status) ? WTERMSIG(status) : 0;
    if (signal != SIGKILL && signal != SIGTERM)
      append(open_to_append(folder_ + "/crashes"),
             std::to_string(truth()) + " " + std::to_string(status) + "\n");
    std::_Exit(0);
  }

 private:
  [[nodiscard]] int file(const std::string& name) const {
    return open_to_append(boot_ + "-" + name + ".rec");
  }

  Application application(cotime_clock* clock, const std::string& name) {
    return {clock, *highest_, file(name)};
  }

  // Only root can confine a process in every way, so the record says what was done.
  void note(bool done, const std::string& what) const {
    if (done) append(confined_, what + "\n");
  }

  // Two threads on one handle, or one of them on ever new ones.
  void pair(const std::string& name, Habit habit) {
    const std::array files{file(name + "-a"), file(name + "-b")};
    note(habit == Habit::kReopens && hide_region(std::getenv("COTIME_CLOCK")), "sandboxed");
    note(become_nobody(), "unprivileged");
    cotime_clock* own = open_clock();
    cotime_clock* second = habit == Habit::kPlain ? own : open_clock();
    const std::jthread other([&] { Application(second, *highest_, files[1]).read(each_, habit); });
    Application(own, *highest_, files[0]).read(each_);
  }

  void chrooted() {
    const int records = file("chrooted");
    note(change_root(std::getenv("COTIME_CLOCK")), "chrooted");
    become_nobody();
    Application(open_clock(), *highest_, records).read(each_, Habit::kReopens);
  }

  void sealed() {
    Application reader = application(open_clock(), "sealed");
    note(refuse_system_calls(), "sealed");
    reader.read(each_);
  }

  void shifted() {
    constexpr std::int64_t kHour = 3600;
    const bool done = shift_time(kHour);
    if (done) namespace_shift = kHour * 1'000'000'000;
    note(done, "shifted");
    application(open_clock(), "shifted").read(each_, Habit::kReopens);
  }

  void real_time() {
    note(become_real_time(), "real_time");
    cotime_clock* clock = open_clock();
    // A waiting thread wakes every millisecond, so cycles in every guest would take a small host's cores.
    Race race(clock);
    if (std::stoi(folder_.substr(folder_.rfind('-') + 1)) % 3 == 0) {
      note(true, "racing");
      std::thread([&] { race.run(application(clock, "cycle-a"), 0); }).detach();
      std::thread([&] { race.run(application(clock, "cycle-b"), 1); }).detach();
    }
    application(clock, "real-time").read(each_);
  }

  std::string folder_, boot_;
  double each_;
  HighWater* highest_ = nullptr;
  int confined_ = open_to_append(folder_ + "/confined");
};

}  // namespace
}  // namespace audit

int main(int argc, char** argv) {
  using audit::Guest;
  const std::vector<std::string> arguments(argv, argv + argc);
  const bool light = argc == 6 && arguments[5] == "light";
  const bool all = argc > 6 && arguments[5] == "all";
  if (argc != 5 && !light && !all) {
    static_cast<void>(std::fputs(
        "usage: audit-recorder FOLDER COTIME_TOOL READS_PER_S CALLS_PER_S [light | all COMMAND...]\n",
        stderr));
    return 2;
  }
  Guest guest(arguments[1], std::stod(arguments[3]));
  cotime_clock* clock = audit::open_clock();
  Guest::process(
      [&] { audit::call_calibration(arguments[1] + "/calibration", arguments[2], std::stod(arguments[4])); });
  if (all) guest.start_more(clock, {argv + 6, argv + argc});
  light ? guest.start_light(clock) : guest.start_usual(clock);
  guest.watch_children();
}
