// The true one-way delays of plain, hurried and streamed exchanges: see journal/streams.md.
//
//   cotime-host --mode poll --cpu A --regions FOLDER &
//   taskset -c B streams_experiment FOLDER
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <thread>
#include <vector>

#include "base/kernel_clocks.h"
#include "guest/exchanger.h"

namespace {

using namespace cotime;
using namespace std::chrono_literals;

// The reference less the counter, from the tightest of some brackets.
std::int64_t true_offset(const platform::Counter& counter) {
  std::pair<Nanos, std::int64_t> best{Nanos::max(), 0};
  for (int bracket = 0; bracket < 8; ++bracket) {
    const RawTime before = counter.now();
    const Nanos reference = read_clock(CLOCK_MONOTONIC_RAW);
    const Nanos width = counter.now() - before;
    best = std::min(best, {width, reference.count() - ns(before + width / 2)});
  }
  return best.second;
}

}  // namespace

int main(int argc, char** argv) try {
  if (argc != 2) return 2;
  const guest::Link link = guest::Link::in_folder(argv[1], "probe");
  std::this_thread::sleep_for(500ms);
  const records::HostInfo host = link.region().host.read().value_or(records::HostInfo{});
  const platform::Counter counter{platform::nominal_tick_scale()};
  platform::FaultPoints no_faults;
  ptp::DiscardCounts discards{};
  guest::Exchanger exchanger(counter, no_faults, discards);
  guest::ExchangeRecord record;

  constexpr std::array kKinds{"plain", "hurried", "streamed"};
  constexpr std::array kFigures{"to host", "to guest", "width", "took"};
  std::array<std::array<std::vector<std::int64_t>, kFigures.size()>, kKinds.size()> figures;
  for (int round = 0; round < 1000; ++round) {
    std::this_thread::sleep_for(1ms);
    const std::int64_t offset = true_offset(counter);
    for (const std::size_t kind : {0U, 0U, 0U, 0U, 0U, 1U, 2U}) {
      const auto result =
          exchanger.run(link, {{host.guest_id, static_cast<std::uint16_t>(host.port)}, host.timescale},
                        {Path::kLane, 80us, kind > 0, kind > 1}, __rdtsc(), record);
      if (result.sample == nullptr) continue;
      const ptp::Sample& sample = *result.sample;
      const std::int64_t to_host = ns(sample.t4 - sample.residence_to_host) - ns(sample.t3) - offset;
      const std::int64_t to_guest = ns(sample.t2) + offset - ns(sample.t1 + sample.residence_to_guest);
      const std::array values{to_host, to_guest, to_host + to_guest, result.took.count()};
      for (std::size_t figure = 0; figure < values.size(); ++figure)
        figures[kind][figure].push_back(values[figure]);
    }
  }
  for (std::size_t kind = 0; kind < kKinds.size(); ++kind) {
    fmt::print("{:9}", kKinds[kind]);
    for (std::size_t figure = 0; figure < kFigures.size(); ++figure) {
      std::vector<std::int64_t>& values = figures[kind][figure];
      std::ranges::sort(values);
      fmt::print(" | {} least {:4} p10 {:4} p50 {:4} p90 {:4}", kFigures[figure], values.at(0),
                 values[values.size() / 10], values[values.size() / 2], values[values.size() * 9 / 10]);
    }
    fmt::print("\n");
  }
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
