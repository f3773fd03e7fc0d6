// How late a store can land after its writer's last look at the counter, on this machine's own stalls.
//
//   late_store_experiment WRITER_CPU READER_CPU SECONDS
//
// A reader spins on the word, and notes the last moment at which it still saw the old value.
#include <fmt/core.h>

#include <array>
#include <optional>
#include <string>
#include <thread>
#include <utility>

#include "platform/counter.h"
#include "platform/scheduling.h"
#include "transport/prompt_store.h"

namespace {

using namespace cotime;
using namespace std::chrono_literals;
using transport::PromptStore;

enum Way : std::uint8_t { kPlain, kSequence, kFused, kWays };
constexpr std::array kNames{"plain store", "restartable sequence", "sequence and 20 us timer"};
constexpr std::array<Nanos, 3> kLimits{5us, 30us, 100us};
// Widens the window a hundredfold, so that stalls land in it within seconds.
constexpr Nanos kWindow = 3us;

struct Tally {
  std::int64_t stores = 0;
  std::array<std::int64_t, kLimits.size()> later{};
  Nanos worst{};
};

void store_once(Way way, const platform::Counter& counter, std::atomic<std::uint64_t>& word) {
  std::optional<PromptStore> attempt;
  if (way == kFused) attempt.emplace(20us);
  PromptStore::watch();
  const RawTime looked = counter.now();
  while (counter.now() - looked < kWindow) {
  }
  const std::uint64_t value = static_cast<std::uint64_t>(ns(looked)) * kWays + way;
  if (way == kPlain) {
    word.store(value);
  } else {
    static_cast<void>(PromptStore::commit(word, value));
  }
}

}  // namespace

int main(int count, char** arguments) try {
  if (count != 4) throw std::invalid_argument("usage: late_store_experiment WRITER_CPU READER_CPU SECONDS");
  const platform::Counter counter(platform::nominal_tick_scale());
  const RawTime end = counter.now() + std::chrono::seconds{std::stoi(arguments[3])};
  alignas(64) std::atomic<std::uint64_t> word = 0;
  const std::jthread writer([&, cpu = std::stoi(arguments[1])] {
    platform::prepare_timing_thread(cpu);
    for (int turn = 0; counter.now() < end; ++turn) store_once(static_cast<Way>(turn % kWays), counter, word);
  });
  platform::prepare_timing_thread(std::stoi(arguments[2]));
  std::array<Tally, kWays> tallies;
  std::uint64_t old = 0;
  for (RawTime saw_old{}, now{}; now < end;) {
    now = counter.now();
    const std::uint64_t value = platform::after(static_cast<std::uint64_t>(ns(now)), word).load();
    if (value != std::exchange(old, value)) {
      const Nanos late = saw_old - raw_time(static_cast<std::int64_t>(value / kWays)) - kWindow;
      Tally& tally = tallies[value % kWays];
      ++tally.stores;
      tally.worst = std::max(tally.worst, late);
      for (std::size_t i = 0; i < kLimits.size(); ++i) tally.later[i] += late > kLimits[i] ? 1 : 0;
    }
    saw_old = now;
  }
  for (std::size_t way = 0; way < kWays; ++way) {
    const auto& [stores, later, worst] = tallies[way];
    fmt::print("{:24} {} stores; over 5, 30, 100 us late: {}, {}, {}; worst {} ns\n", kNames[way], stores,
               later[0], later[1], later[2], worst.count());
  }
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 2;
}
