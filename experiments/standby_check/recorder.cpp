// An application that writes down its calls, each between two readings of CLOCK_MONOTONIC_RAW.
//
//   recorder CLOCK FILE      one Row for each tick of a cycle on TAI, until SIGTERM
//   recorder --stalls FILE   the start and end of each sleep of 1 ms that took over 3 ms
#include <cotime.h>

#include <csignal>
#include <cstdio>
#include <ctime>
#include <deque>
#include <string_view>

namespace {

constexpr int64_t kPeriodNs = 2'000'000;
constexpr size_t kRowsBeforeConversion = 500;

// check.py has the same layout.
struct Row {
  int64_t tick_result, deadline, missed, tick_returned;
  int64_t before, after;  // The reading and the stamp were taken between these.
  int64_t synced_until, converted_at;
  cotime_reading reading, tai, converted, converted_tai;
  cotime_stamp stamp;
};

volatile std::sig_atomic_t stopping = 0;

int64_t raw_ns() {
  timespec now{};
  clock_gettime(CLOCK_MONOTONIC_RAW, &now);
  return now.tv_sec * 1'000'000'000 + now.tv_nsec;
}

cotime_reading on_tai(cotime_clock* clock, const cotime_reading& reading) {
  cotime_reading tai{};
  if (cotime_to_tai(clock, &reading, &tai) != 0) return {0, COTIME_UNBOUNDED, COTIME_UNSYNCED, 0, 0};
  return tai;
}

Row next_row(cotime_clock* clock, cotime_cycle* cycle) {
  Row row{};
  cotime_tick tick{};
  row.tick_result = cotime_cycle_wait(cycle, &tick);
  row.tick_returned = raw_ns();
  row.deadline = tick.deadline_ns;
  row.missed = static_cast<int64_t>(tick.missed);
  cotime_stamp_now(clock);  // Warm code makes the two readings of the truth closer.
  cotime_now(clock);
  row.before = raw_ns();
  row.reading = cotime_now(clock);
  row.stamp = cotime_stamp_now(clock);
  row.after = raw_ns();
  row.tai = on_tai(clock, row.reading);
  row.synced_until = cotime_synced_until(clock);
  return row;
}

int record_calls(const char* path, std::FILE* file) {
  cotime_clock* clock = nullptr;
  cotime_cycle* cycle = nullptr;
  if (cotime_open(path, &clock) != 0) return 3;
  if (cotime_cycle_open_on(clock, COTIME_TAI, kPeriodNs, 0, 50'000, 1'000, &cycle) != 0) return 3;
  std::deque<Row> rows;
  while (stopping == 0) {
    rows.push_back(next_row(clock, cycle));
    if (rows.size() < kRowsBeforeConversion) continue;
    Row& old = rows.front();
    old.converted_at = raw_ns();
    cotime_convert(clock, &old.stamp, 1, &old.converted);
    old.converted_tai = on_tai(clock, old.converted);
    std::fwrite(&old, sizeof old, 1, file);
    rows.pop_front();
  }
  return 0;
}

int record_stalls(std::FILE* file) {
  const timespec nap{0, 1'000'000};
  for (int64_t last = raw_ns(); stopping == 0;) {
    nanosleep(&nap, nullptr);
    const int64_t span[] = {last, raw_ns()};
    if (span[1] - span[0] > 3'000'000) std::fwrite(span, sizeof span, 1, file);
    last = span[1];
  }
  return 0;
}

}  // namespace

int main(int count, char** words) {
  std::FILE* const file = count == 3 ? std::fopen(words[2], "w") : nullptr;
  if (file == nullptr) return 2;
  std::signal(SIGTERM, [](int) { stopping = 1; });
  return std::string_view{words[1]} == "--stalls" ? record_stalls(file) : record_calls(words[1], file);
}
