// Threads that go between the clock and other timescales: a bridge, and an event loop around a cycle.
#pragma once

#include "application.h"

namespace audit {

class RecordWriter {
 public:
  explicit RecordWriter(int file) : file_(file) {}

  void write(const Record& record) {
    encoder_.add(record);
    append(file_, std::exchange(encoder_.bytes, {}));
  }

 private:
  int file_;
  Encoder encoder_;
};

// One clock's time between two of another's.
struct Crossing {
  Crossing(clockid_t inner, clockid_t outer)
      : before(truth(outer)), time(truth(inner)), after(truth(outer)) {}

  std::int64_t before, time, after;
};

// Some times, converted both ways a few pairs after they were taken.
inline void cross(cotime_bridge* bridge, clockid_t kernel, RecordWriter& writer) {
  std::vector<std::pair<Crossing, Crossing>> taken;
  for (auto left = std::lround(spread(1, 10)); left > 0; --left) {
    taken.emplace_back(Crossing(kernel, CLOCK_MONOTONIC_RAW), Crossing(CLOCK_MONOTONIC_RAW, kernel));
    if (left % 3 != 1) nap(spread(1e-3, 0.2));
    if (left % 2 == 0) cotime_from_kernel(bridge, nullptr, 0, nullptr);
  }
  for (const auto& [from, to] : taken) {
    std::array<cotime_reading, 2> out{};
    if (cotime_from_kernel(bridge, &from.time, 1, out.data()) != 0 ||
        cotime_to_kernel(bridge, to.time, &out[1]) != 0)
      fail("a bridge");
    for (Record record : {record_of(kBridged, from.before, from.after, out[0]),
                          record_of(kBridged, to.before, to.after, out[1])}) {
      record[kPreviousAt] = from.before;
      writer.write(record);
    }
  }
}

[[noreturn]] inline void cross_bridges(cotime_clock* clock, RecordWriter writer) {
  constexpr std::array kClocks{CLOCK_REALTIME, CLOCK_MONOTONIC_RAW, CLOCK_MONOTONIC, CLOCK_TAI,
                               CLOCK_BOOTTIME};
  for (std::size_t turn = 0;; ++turn) {
    const clockid_t kernel = kClocks.at(turn % kClocks.size());
    cotime_bridge* bridge = nullptr;
    // No other limit is true of every machine. The raw clock is the reference itself.
    if (cotime_bridge_open(clock, kernel, kernel == CLOCK_MONOTONIC_RAW ? 1 : 0, &bridge) != 0)
      fail("cotime_bridge_open");
    for (int batch = 0; batch < (kernel == CLOCK_MONOTONIC_RAW ? 100 : 10); ++batch) {
      cross(bridge, kernel, writer);
    }
    cotime_bridge_close(bridge);
  }
}

// One cycle, which is waited for through its descriptor.
class EventLoop {
 public:
  EventLoop(cotime_clock* clock, int timescale, RecordWriter& writer)
      : scale_(std::array{CLOCK_MONOTONIC_RAW, CLOCK_REALTIME, CLOCK_TAI}.at(timescale)), writer_(&writer) {
    if (cotime_cycle_open_on(clock, timescale, period_, phase_, kOnTime, max_error_, &cycle_) != 0)
      fail("cotime_cycle_open_on");
    writer.write(record_of(kOpened, truth(), truth(), {}));
  }
  EventLoop(const EventLoop&) = delete;
  EventLoop& operator=(const EventLoop&) = delete;
  ~EventLoop() { cotime_cycle_close(cycle_); }

  void run(int ticks) {
    look();
    pollfd bell{cotime_cycle_fd(cycle_), POLLIN, 0};
    if (bell.fd < 0) fail("cotime_cycle_fd");
    for (; ticks > 0; --ticks) {
      const bool rang =
          ::poll(&bell, 1, 3000) == 1 || ::poll(&bell, 1, 100) == 1;  // Both may end in one pause.
      cotime_tick tick{};
      const std::int64_t before = truth(scale_);
      const int result = cotime_cycle_wait(cycle_, &tick);
      Record record = record_of(kPolledTick, before, truth(scale_), {});
      record[kDeadline] = tick.deadline_ns;
      record[kMissed] = static_cast<std::int64_t>(tick.missed);
      record[kResult] = result;
      record[kHolders] = rang ? 0 : 1;
      write(record);
      look();
    }
  }

 private:
  static constexpr std::int64_t kOnTime = 50'000;

  void look() {
    const std::int64_t until = cotime_cycle_trusted_until(cycle_);
    const std::int64_t before = truth(scale_);
    const cotime_reading now = cotime_cycle_now(cycle_);
    Record record = record_of(kCycleNow, before, truth(scale_), now);
    record[kDeadline] = until;
    write(record);
  }

  void write(Record record) {
    record[kPeriod] = period_;
    record[kPhase] = phase_;
    record[kTolerance] = kOnTime;
    record[kMaxError] = max_error_;
    record[kPreviousAt] = truth();
    writer_->write(record);
  }

  clockid_t scale_;
  RecordWriter* writer_;
  cotime_cycle* cycle_ = nullptr;
  std::int64_t period_ = std::llround(spread(5e6, 2e8));
  std::int64_t phase_ = truth() % period_;
  std::int64_t max_error_ = std::max<std::int64_t>(1000, std::llround(spread(10, 1e8)));
};

[[noreturn]] inline void poll_cycles(cotime_clock* clock, RecordWriter writer) {
  for (;;) {
    EventLoop(clock, COTIME_REFERENCE, writer).run(10);
    EventLoop(clock, COTIME_UTC, writer).run(30);
    EventLoop(clock, COTIME_TAI, writer).run(5);
  }
}

}  // namespace audit
