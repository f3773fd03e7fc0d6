// The clock that the host serves.
#pragma once

#include <atomic>
#include <string>

#include "common/base/kernel_clocks.h"
#include "common/platform/descriptor.h"
#include "daemon/reference/daemon_notes.h"
#include "protocol/records/host_info.h"

namespace cotime::host {

// The resolution of a comparison of two clocks. A counter may move in steps of 10 ns, and each clock rounds
// in its own way.
constexpr double kResolutionNs = 15;

class Reference {
 public:
  // "raw", "monotonic", "tai", or the path of a PTP device clock. Throws BadInput otherwise.
  explicit Reference(const std::string& choice);

  // Negative if it cannot be read. The kernel's read is ordered after earlier loads.
  [[nodiscard]] HostTime now() const { return HostTime{try_read_clock(clock_).value_or(Nanos{-1})}; }

  // How long a read takes, as the least of several tries. It is 0 for the kernel's clocks.
  [[nodiscard]] Nanos read_time() const { return read_time_; }

  // Opens a PTP device's path again, because the descriptor of a device that was removed fails for good. Only
  // the main thread may call it.
  void mend();

  [[nodiscard]] bool steered() const { return clock_ != CLOCK_MONOTONIC_RAW; }

  [[nodiscard]] bool settable() const { return steered() && clock_ != CLOCK_MONOTONIC; }

  // True for a PTP device. That has an oscillator of its own, and the kernel does not steer it with the
  // system clock.
  [[nodiscard]] bool is_device() const { return !path_.empty(); }

  // As records::HostStatus::reference.
  [[nodiscard]] std::int64_t code() const { return code_; }

  // What the main thread finds out, for the responders, which may not make the system calls for it.
  struct News {
    std::atomic<std::uint64_t> timescale = 0;
    std::atomic<std::uint64_t> terms = 0;  // As records::Duty has them.
    std::atomic<records::ReferenceState> last_trouble = records::ReferenceState::kFine;
    std::atomic<std::uint64_t> troubles = 0;  // Raised after last_trouble is set.
    std::atomic<std::uint64_t> polls = 0;     // Raised once guests have been told what a poll found.
    mutable std::atomic<std::uint64_t> troubles_heard = 0;  // By some responder.
    // These are set before the responders start.
    std::shared_ptr<DaemonNotes> notes = std::make_shared<DaemonNotes>();
    Nanos set_back{};  // The most by which the reference may be below a time that guests have read.

    void tell_of(records::ReferenceState trouble) {
      last_trouble = trouble;
      ++troubles;
    }
  };
  [[nodiscard]] News& news() { return news_; }
  [[nodiscard]] const News& news() const { return news_; }
  [[nodiscard]] std::uint64_t timescale() const { return news_.timescale.load(std::memory_order_relaxed); }

 private:
  std::string path_;
  platform::Descriptor device_;  // Its number is part of the clock's id, and never changes.
  clockid_t clock_ = CLOCK_MONOTONIC_RAW;
  std::int64_t code_ = CLOCK_MONOTONIC_RAW;
  Nanos read_time_{};
  News news_;
};

// Logs the reference's state. A main thread calls it when the state has changed.
void log_reference(records::ReferenceState state);

}  // namespace cotime::host
