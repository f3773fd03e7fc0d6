// One guest in virtual time: its counter, its readers, and the pauses, kills and boots that befall it.
// Time moves only when its agent asks, and the agent gets control back only when it may run.
#pragma once

#include <array>
#include <memory>
#include <optional>
#include <vector>

#include "clock/page/page_model.h"
#include "sim/judge/reader_log.h"
#include "sim/oscillator/oscillator.h"
#include "sim/scenario/random.h"
#include "sim/virtual/daemon.h"
#include "sim/virtual/translations.h"

namespace cotime::sim {

constexpr std::uint64_t kVirtualTimescale = 1;

class Machine {
 public:
  Machine(const Scenario& scenario, std::size_t guest, Daemon& daemon, ReaderLog& log,
          TranslationLog& translations);

  // True time. The agent's logic never gets to see it.
  [[nodiscard]] Nanos now() const { return now_; }
  [[nodiscard]] bool over() const { return now_ >= scenario_.length; }
  // Rises when the agent is killed, so that the caller can tell that its work is void.
  [[nodiscard]] std::uint64_t deaths() const { return deaths_; }

  [[nodiscard]] RawTime counter() const { return counter_base_ + oscillator_.count_at(now_); }
  [[nodiscard]] clock::View view() const {
    return {counter(), markers_, {kVirtualTimescale, daemon_.published(now_)},
            marked_,   {},       markers_.signal.marker()};
  }
  [[nodiscard]] clock::PageModel& page() { return page_; }

  // As the hypervisor stated it at the last boot or marked pause. A tick of the host's TSC is 1 ns.
  [[nodiscard]] const records::StatedRate& rate() const { return rate_; }

  // May return much later than asked.
  void run_until(Nanos time) {
    if (time < undisturbed_until_) {
      now_ = std::max(now_, time);
    } else {
      run_through_events(time);
    }
  }
  void run_for(Nanos span) { run_until(now_ + span); }
  // A guest's timers run off its counter, so time spent frozen does not count. The first reading after a
  // marker may end the sleep.
  void sleep_for(Nanos span, bool wakes_at_marker);

  // Takes a reading, and judges it.
  void read();

 private:
  // Each may be on several times over, since events overlap.
  enum Hold : std::uint8_t { kOff, kPaused, kAgentDead, kAgentHung, kHolds, kAlarm = kHolds };

  struct Edge {
    Nanos at{};
    Hold hold = kOff;
    int change = 0;
    const Pause* pause = nullptr;
  };

  void plan(const Event& event);
  void run_through_events(Nanos time);
  void cross(const Edge& edge);
  void cross_pause(const Pause& pause, int change);
  [[nodiscard]] bool is_rung() const { return slept_on_ && *slept_on_ != markers_; }
  void boot();
  void state_rate();

  const Scenario& scenario_;
  std::size_t guest_;
  Daemon& daemon_;
  ReaderLog& log_;
  Oscillator oscillator_;
  Random random_;
  std::vector<Edge> edges_;
  std::size_t next_edge_ = 0;
  std::array<int, kHolds> holds_{1};        // Off, until the first boot.
  std::optional<clock::Markers> slept_on_;  // While a marker would wake the agent.
  int freezes_ = 0;
  Nanos frozen_at_{};
  Nanos frozen_for_{};  // In all, as of the last thaw.
  Nanos now_{};
  Nanos next_reading_{};
  Nanos undisturbed_until_{};
  RawTime counter_base_{};
  clock::Markers markers_;
  records::Dated marked_;
  records::StatedRate rate_;
  std::uint64_t deaths_ = 0;
  std::size_t boots_ = 0;
  clock::PageModel page_;
  std::unique_ptr<Translations> translations_;  // Only if the scenario has a system clock.
};

}  // namespace cotime::sim
