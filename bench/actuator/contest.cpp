#include "actuator/contest.h"

#include <sched.h>
#include <x86intrin.h>

#include <atomic>
#include <nlohmann/json.hpp>
#include <random>
#include <thread>

#include "common/base/kernel_clocks.h"

namespace cotime::bench {
namespace {

using namespace std::chrono_literals;

constexpr std::int64_t kMissed = INT64_MAX / 2;
constexpr std::int64_t kTurnNs = 100'000'000;
constexpr std::int64_t kApartNs = 100'000;
constexpr int kGuestPriority = 50;
constexpr int kStallPriority = 90;

bool take_core(int core, int priority) {
  cpu_set_t only;
  CPU_ZERO(&only);
  CPU_SET(core, &only);
  const sched_param parameter{.sched_priority = priority};
  return ::sched_setaffinity(0, sizeof only, &only) == 0 &&
         ::sched_setscheduler(0, priority > 0 ? SCHED_FIFO : SCHED_OTHER, &parameter) == 0;
}

bool may_be_real_time(int core) {
  bool may = false;
  std::jthread([&] { may = take_core(core, kStallPriority); }).join();
  return may;
}

void burden(const std::stop_token& stop, Load load, int core) {
  take_core(core, load == Load::kStalls ? kStallPriority : 0);
  std::minstd_rand random(std::random_device{}());
  while (!stop.stop_requested()) {
    if (load == Load::kBusy) continue;
    std::this_thread::sleep_for(std::exponential_distribution(1.0)(random) * 495ms);
    const auto until =
        std::chrono::steady_clock::now() + std::uniform_real_distribution(2.0, 8.0)(random) * 1ms;
    while (std::chrono::steady_clock::now() < until) continue;
  }
}

struct Guest {
  Clock clock = open_clock();
  std::vector<Turn> turns;
  std::vector<std::unique_ptr<cotime_cycle, decltype(&cotime_cycle_close)>> cycles;

  void add_turn(std::int64_t period_ns, std::int64_t first_ns) {
    cotime_cycle* cycle = nullptr;
    if (cotime_cycle_open(clock.get(), period_ns, first_ns % period_ns, 0, COTIME_UNBOUNDED, &cycle) != 0)
      throw std::runtime_error("cannot open a cycle");
    cycles.emplace_back(cycle, cotime_cycle_close);
    turns.push_back({clock.get(), cycle, period_ns, first_ns, std::vector(kTurnNs / period_ns, kMissed)});
  }
};

// Before each turn: room for the one before to end, and for a stall to pass.
std::int64_t lead_in(std::int64_t period_ns) { return 8'000'000 + period_ns; }

// Returns the share of its core that the thread took, for each contender.
std::vector<double> take_turns(Guest& guest, const std::vector<Contender>& contenders, bool second) {
  std::vector<double> cpu(contenders.size());
  const auto turns_each = static_cast<double>(guest.turns.size()) / static_cast<double>(contenders.size());
  for (std::size_t index = 0; index < guest.turns.size(); ++index) {
    const Contender& contender = contenders[index % contenders.size()];
    const auto& run = second ? contender.second : contender.first;
    Turn& turn = guest.turns[index];
    std::this_thread::sleep_for(Nanos{turn.first_ns - lead_in(turn.period_ns) - turn.now()});
    if (!run) continue;
    const Nanos cpu_before = read_clock(CLOCK_THREAD_CPUTIME_ID);
    const std::int64_t before = turn.now();
    run(turn);
    cotime_cycle_done(turn.cycle);
    cpu[index % contenders.size()] += real(read_clock(CLOCK_THREAD_CPUTIME_ID) - cpu_before) /
                                      real(Nanos{turn.now() - before}) / turns_each;
  }
  return cpu;
}

// A tick that either guest missed counts as apart.
nlohmann::ordered_json score(const std::vector<Guest>& guests, std::size_t contender,
                             std::size_t contenders) {
  std::vector<std::int64_t> lateness;
  int apart = 0;
  int faults = 0;
  for (std::size_t guest = 0; guest < guests.size(); guest += 2) {
    for (std::size_t index = contender; index < guests[guest].turns.size(); index += contenders) {
      const Turn& one = guests[guest].turns[index];
      const Turn& other = guests[guest + 1].turns[index];
      faults += one.faults + other.faults;
      for (std::size_t tick = 0; tick < one.lateness.size(); ++tick) {
        const auto [sooner, later] = std::minmax(one.lateness[tick], other.lateness[tick]);
        apart += static_cast<int>(later == kMissed || later - sooner > kApartNs);
        lateness.insert(lateness.end(), {sooner, later});
      }
    }
  }
  const auto firings = static_cast<double>(lateness.size());
  const auto share_over = [&](std::int64_t limit) {
    return static_cast<double>(
               std::ranges::count_if(lateness, [=](std::int64_t late) { return late > limit; })) /
           firings;
  };
  return {{"ticks", lateness.size() / 2},       {"share_apart", 2 * apart / firings},
          {"share_over_1us", share_over(1000)}, {"share_over_10us", share_over(10'000)},
          {"p50_ns", quantile(lateness, 0.5)},  {"faults", faults}};
}

}  // namespace

// It stands in for a driver: code and data on pages that nothing else keeps warm.
[[gnu::noinline, gnu::aligned(4096)]] bool Turn::fire(std::int64_t deadline_ns) {
  struct alignas(4096) Register {
    std::atomic<int> value;
  };
  static thread_local std::array<Register, 4> outputs;
  for (Register& output : outputs) ++output.value;
  _mm_lfence();
  const cotime_stamp stamp = cotime_stamp_now(clock);

  cotime_reading fired{};
  cotime_convert(clock, &stamp, 1, &fired);
  faults += static_cast<int>(deadline_ns <= fired_ns || deadline_ns - fired.time_ns > fired.error_ns);
  fired_ns = deadline_ns;
  const std::int64_t tick = (deadline_ns - first_ns) / period_ns;
  if (tick >= 0 && tick < std::ssize(lateness)) lateness[tick] = fired.time_ns - deadline_ns;
  return tick + 1 < std::ssize(lateness);
}

nlohmann::ordered_json compete(const Trial& trial, std::vector<Contender> contenders,
                               std::span<const int> cores, double seconds) {
  if ((trial.real_time || trial.load == Load::kStalls) && !may_be_real_time(cores[0])) return nullptr;
  const std::size_t threads = cores.size() < 4 ? 1 : 2;
  if (threads == 1) std::erase_if(contenders, [](const Contender& each) { return bool{each.second}; });
  std::vector<Guest> guests(cores.size() / (2 * threads) * 2);
  cores = cores.last(guests.size() * threads);

  std::minstd_rand random(std::random_device{}());
  const std::int64_t spacing = kTurnNs + lead_in(trial.period_ns) + 2 * trial.period_ns;
  const std::size_t rounds =
      std::max(1UL, static_cast<std::size_t>(seconds * 1e9) / spacing / contenders.size());
  std::int64_t first = cotime_now(guests[0].clock.get()).time_ns + 300'000'000;
  for (std::size_t turn = 0; turn < rounds * contenders.size(); ++turn) {
    for (Guest& guest : guests) guest.add_turn(trial.period_ns, first);
    first += spacing + std::uniform_int_distribution(0, 4'000'000)(random);
  }

  std::vector<std::vector<double>> cpu(cores.size());
  {
    std::vector<std::jthread> burdens;
    std::vector<std::jthread> firers;
    for (std::size_t seat = 0; seat < cores.size(); ++seat) {
      if (trial.load != Load::kQuiet) burdens.emplace_back(burden, trial.load, cores[seat]);
      firers.emplace_back([&, seat] {
        take_core(cores[seat], trial.real_time ? kGuestPriority : 0);
        cpu[seat] = take_turns(guests[seat / threads], contenders, seat % threads == 1);
      });
    }
  }

  nlohmann::ordered_json figures;
  for (std::size_t index = 0; index < contenders.size(); ++index) {
    double share = 0;
    for (const auto& seat : cpu) share += seat[index] / static_cast<double>(guests.size());
    (figures[contenders[index].name] = score(guests, index, contenders.size()))["cpu_share"] = share;
  }
  return figures;
}

}  // namespace cotime::bench
