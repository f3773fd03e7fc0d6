// The daemon or an agent, through all its launches.
#pragma once

#include <functional>
#include <optional>
#include <string>

#include "sim/judge/evidence.h"
#include "sim/live/child.h"

namespace cotime::sim {

class Supervised {
 public:
  // A program that ends sooner than this in a run was given something wrong.
  static constexpr Nanos kStartingUp = std::chrono::seconds{1};

  Supervised(std::string name, std::filesystem::path log, std::function<Child()> start)
      : name_(std::move(name)), log_(std::move(log)), start_(std::move(start)) {}

  // Each does nothing if it is already so. After a crash, launch() waits for a kill().
  void launch();
  void kill();
  void set_stopped(bool stopped);

  // As kill(), but it does not wait. The next launch() must, with `dying`.
  void doom(Dying& dying);

  // Lets many begin to stop at once, ahead of set_stopped(). These have no children.
  void begin_to_stop() const;

  // Acts out a scheduler that does not run it. It does not wait, and yields to set_stopped().
  void withhold_cpu(bool withheld) const;

  [[nodiscard]] Nanos cpu_time() const { return usage_.cpu + child_.cpu_time(); }
  void note_half_time() { usage_.early_cpu = cpu_time(); }

  [[nodiscard]] bool launched() const { return launched_; }
  [[nodiscard]] int launches() const { return launches_; }
  [[nodiscard]] bool running() const { return child_.started() && !stopped_; }

  // One sentence, once, if it ended by itself. Throws if it refused its very first launch.
  [[nodiscard]] std::optional<std::string> crash(Nanos now);

  // Complete after kill().
  [[nodiscard]] const Usage& usage() const { return usage_; }

 private:
  std::string name_;
  std::filesystem::path log_;
  std::function<Child()> start_;
  Child child_;
  bool launched_ = false;
  bool stopped_ = false;
  int launches_ = 0;
  Usage usage_;
};

// For a message that says why a program failed.
[[nodiscard]] std::string last_line_of(const std::filesystem::path& log);

}  // namespace cotime::sim
