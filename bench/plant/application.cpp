// A guest's application. It fires on a cycle, and after each tick takes the stamps that have fallen due.
//
//   bench_application GUEST CLOCK TALLY STAMPS_PER_S FIRES_PER_S PHASE_NS PID
//
// It checks every tick, reading and stamp against the reference, and names each breach on standard error.
// It keeps its counts in the file TALLY, and ends when the process PID does.
#include <atomic>
#include <csignal>
#include <string>
#include <thread>
#include <utility>
#include <vector>

#include "base/errors.h"
#include "platform/mapping.h"
#include "visit.h"

namespace cotime::bench {
namespace {

using namespace std::chrono_literals;

constexpr std::int64_t kSecondNs = 1'000'000'000;
constexpr std::int64_t kToleranceNs = 50'000;
constexpr std::int64_t kBufferNs = 100'000'000;  // A sensor's. Samples that wait for longer are lost.

// As bench/suite/applications.py reads it.
struct Tally {
  std::atomic<std::int64_t> stamps;
  std::atomic<std::int64_t> firings;
  std::atomic<std::int64_t> firings_on_time;
  std::atomic<std::int64_t> dropouts;
  std::atomic<std::int64_t> first_synced_ns;
};

class Application {
 public:
  Application(VisitedGuest& guest, Tally& tally, std::int64_t stamps_per_s)
      : guest_(guest), tally_(tally), stamp_gap_ns_(kSecondNs / stamps_per_s) {}

  void fire(cotime_cycle* cycle) {
    cotime_tick tick{};
    const std::int64_t before = reference_ns();
    const int outcome = cotime_cycle_wait(cycle, &tick);
    const Bracketed woke{before, tick.woke, reference_ns()};
    if (outcome == COTIME_ON_TIME || outcome == COTIME_LATE) {
      guest_.report(woke.after < tick.deadline_ns - tick.woke.error_ns ? "firing_honest" : untruth(woke),
                    woke);
      ++tally_.firings;
      if (outcome == COTIME_ON_TIME) ++tally_.firings_on_time;
    }
    const Bracketed now = guest_.read();
    const bool synced = now.reading.status == COTIME_SYNCED;
    if (std::exchange(synced_, synced) && !synced) ++tally_.dropouts;
    if (synced && tally_.first_synced_ns == 0) tally_.first_synced_ns = now.after;
  }

  void stamp() {
    const std::int64_t now = reference_ns();
    stamped_until_ns_ = std::max(stamped_until_ns_, now - kBufferNs);
    stamps_.clear();
    between_.assign(1, now);
    for (; stamped_until_ns_ + stamp_gap_ns_ <= now; stamped_until_ns_ += stamp_gap_ns_) {
      stamps_.push_back(cotime_stamp_now(guest_.clock()));
      between_.push_back(reference_ns());
    }
    if (stamps_.empty()) return;
    readings_.resize(stamps_.size());
    cotime_convert(guest_.clock(), stamps_.data(), stamps_.size(), readings_.data());
    for (std::size_t i = 0; i < readings_.size(); ++i) {
      const Bracketed stamp{between_[i], readings_[i], between_[i + 1]};
      guest_.report(untruth(stamp), stamp);
    }
    tally_.stamps += std::ssize(stamps_);
  }

 private:
  VisitedGuest& guest_;
  Tally& tally_;
  std::int64_t stamp_gap_ns_;
  std::int64_t stamped_until_ns_ = reference_ns();
  bool synced_ = false;
  std::vector<cotime_stamp> stamps_;
  std::vector<std::int64_t> between_;  // The reference before each stamp, and after the last.
  std::vector<cotime_reading> readings_;
};

int run(const std::vector<std::string>& arguments) {
  if (arguments.size() != 7) throw BadInput("give GUEST CLOCK TALLY STAMPS_PER_S FIRES_PER_S PHASE_NS PID");
  const auto wanted = [owner = std::stoi(arguments[6])] { return ::kill(owner, 0) == 0; };
  const platform::Mapping tally(arguments[2], platform::Access::kWrite, sizeof(Tally));
  VisitedGuest guest(std::stoul(arguments[0]), arguments[1].c_str());
  while (!guest.open()) {
    if (!wanted()) return kExitFine;
    std::this_thread::sleep_for(20ms);
  }
  const std::int64_t period_ns = kSecondNs / std::stoll(arguments[4]);
  cotime_cycle* cycle = nullptr;
  if (const int failure = cotime_cycle_open(guest.clock(), period_ns, std::stoll(arguments[5]) % period_ns,
                                            kToleranceNs, kToleranceNs, &cycle))
    throw std::runtime_error(cotime_strerror(failure));
  for (Application application(guest, tally.as<Tally>(), std::stoll(arguments[3])); wanted();) {
    application.fire(cycle);
    application.stamp();
  }
  return kExitFine;
}

}  // namespace
}  // namespace cotime::bench

int main(int argc, char** argv) {
  return cotime::exit_code_of("bench_application",
                              [&] { return cotime::bench::run({argv + 1, argv + argc}); });
}
