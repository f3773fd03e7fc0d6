#include "sim/live/supervised.h"

#include <fmt/format.h>
#include <sys/wait.h>

#include <csignal>
#include <fstream>
#include <utility>

namespace cotime::sim {

void Supervised::launch() {
  if (std::exchange(launched_, true)) return;
  child_ = start_();
  ++launches_;
}

void Supervised::doom(Dying& dying) {
  launched_ = stopped_ = false;
  if (!child_.started()) return;
  usage_.peak_memory_bytes = std::max(usage_.peak_memory_bytes, child_.peak_memory_bytes());
  usage_.cpu += child_.cpu_time();
  child_.signal(SIGKILL);
  dying.add({std::exchange(child_, {}).pid()});
}

void Supervised::kill() {
  Dying dying;
  doom(dying);
  dying.await();
}

void Supervised::begin_to_stop() const {
  if (running()) child_.signal(SIGSTOP);
}

void Supervised::withhold_cpu(bool withheld) const {
  if (running()) child_.signal(withheld ? SIGSTOP : SIGCONT);
}

void Supervised::set_stopped(bool stopped) {
  if (!child_.started() || std::exchange(stopped_, stopped) == stopped) return;
  if (stopped) {
    child_.stop();
  } else {
    child_.resume();
  }
}

std::optional<std::string> Supervised::crash(Nanos now) {
  const auto status = child_.reap();
  if (!status) return std::nullopt;
  auto what = fmt::format("{} {} at {:.2f} s; the last line of {} is: {}", name_, describe_ending(*status),
                          in_seconds(now), log_.string(), last_line_of(log_));
  if (launches_ == 1 && now < kStartingUp && WIFEXITED(*status)) throw std::runtime_error(what);
  return what;
}

std::string last_line_of(const std::filesystem::path& log) {
  std::ifstream lines(log);
  std::string last;
  for (std::string line; std::getline(lines, line);) last = line;
  return last;
}

}  // namespace cotime::sim
