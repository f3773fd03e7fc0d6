// How a guest gets hold of the daemon. An exchange needs both to be running at once, on different cores, but
// either may wake late or on the other's core. No I/O and no clock: times are the host's, as Schedule
// estimates them.
#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <utility>

#include "base/time.h"
#include "records/guest_report.h"
#include "records/host_info.h"

namespace cotime::guest {

// What the guest's region shows of the daemon.
struct Presence {
  HostTime published{};  // A daemon that sleeps publishes its time as each window opens.
  HostTime asleep_until{};

  [[nodiscard]] bool listening() const { return asleep_until <= published; }
};

// One round's wait for a window in which to send. The guest sleeps through it, and so leaves its core to a
// daemon that may be waiting for it.
class WindowWait {
 public:
  // An `urgent` round may use the extra windows that the daemon holds for guests that are waiting.
  WindowWait(HostTime now, const records::HostInfo& host, bool urgent)
      : period_(host.window_period), deadline_(now + period_ * 2 / 3), urgent_(urgent) {}

  // Zero to send now, a time to sleep before asking again, or nothing if the round is missed.
  [[nodiscard]] std::optional<Nanos> next(HostTime now, const Presence& daemon) {
    // Spinning and waking are rationed, since the daemon may be short of the very time that they take.
    if (now > deadline_ || ++looks_ > kMostLooks || failures_ == (urgent_ ? kUrgentTries : kTries))
      return std::nullopt;
    if (daemon.listening()) return Nanos::zero();
    // The region's times may be anything, so they are compared before they are subtracted.
    if (daemon.asleep_until > deadline_ || daemon.asleep_until < now - period_) return std::nullopt;
    const Nanos ahead = daemon.asleep_until - now;
    if (ahead <= Nanos::zero()) return std::max(kNap, std::min(-ahead, deadline_ - now));
    return urgent_ || ahead < kSoon ? std::optional{ahead + kNap / 2} : std::nullopt;
  }

  // The daemon seemed to listen, and did not answer.
  void unanswered() { ++failures_; }

  static constexpr Nanos kNap{100'000};

 private:
  static constexpr int kMostLooks = 10;
  static constexpr int kTries = 2;
  static constexpr int kUrgentTries = 3;  // The third is on the ring, if there are two paths.
  static constexpr Nanos kSoon{400'000};

  Nanos period_;
  HostTime deadline_;
  bool urgent_;
  int looks_ = 0;
  int failures_ = 0;
};

// Spinning for a daemon that is down would, summed over the guests, starve the one that is starting.
class Vigil {
 public:
  // Once, as each round begins. A daemon that answers also publishes its time, unless it says that it sleeps.
  [[nodiscard]] bool worth_trying(bool last_answered, const Presence& daemon, bool sleeps) {
    const bool moved = std::exchange(published_, daemon.published) != daemon.published;
    return last_answered || moved || (sleeps && !daemon.listening());
  }

 private:
  HostTime published_{};
};

// What rounds without a quick exchange call for. One missed round harms nobody, so the remedies come in
// order of what they cost others: an extra window, another core for the guest, another for the daemon.
class Attendance {
 public:
  // `served` says that an exchange was quick, which it cannot be if the two share a core. `core` is the one
  // that the round ended on. True if the guest should leave it.
  [[nodiscard]] bool note_round(bool served, HostTime published, std::size_t core) {
    const bool alive = std::exchange(published_, published) != published;
    missed_ = served ? 0 : missed_ + 1;
    std::uint8_t& credit = credits_[core % credits_.size()];
    if (served) credit = kCredit;
    if (served || !alive) return false;
    if (credit == 0) return true;
    --credit;
    return false;
  }

  // Whether the guest has lately been served there. If so, the daemon is more likely held up by another.
  [[nodiscard]] bool trusts(std::size_t core) const { return credits_[core % credits_.size()] > 0; }

  // Until the guest has tried a few cores, the daemon should keep the one that the others have learned.
  void changed_core() { helping_itself_ = true; }

  [[nodiscard]] bool missed_last_round() const { return missed_ > 0; }

  // For GuestRegion::waiting_since_ns, once after each round.
  [[nodiscard]] HostTime waiting_since(HostTime next_round, bool urgent) {
    const bool moved = std::exchange(helping_itself_, false) && missed_ < kRoundsOfSelfHelp;
    if (missed_ <= 1 || moved || since_ > next_round) since_ = next_round;
    since_ = std::max(since_, next_round - records::kLongestWait / 2);
    return urgent ? since_ : HostTime{};
  }

 private:
  static constexpr std::uint8_t kCredit = 2;  // Missed rounds that a core is forgiven.
  static constexpr std::int64_t kRoundsOfSelfHelp = 12;

  std::array<std::uint8_t, 1024> credits_{};
  HostTime published_{};
  HostTime since_{};
  std::int64_t missed_ = 0;
  bool helping_itself_ = false;
};

}  // namespace cotime::guest
