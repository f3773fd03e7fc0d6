#include "sim/live/translation_probe.h"

namespace cotime::sim {
namespace {

using namespace std::chrono_literals;

constexpr Nanos kKeptFor = 200ms;
constexpr Nanos kKeptApart = 1ms;

}  // namespace

TranslationProbe::TranslationProbe(const Scenario& scenario, const Board& board, cotime_clock* clock,
                                   TranslationLog& log)
    : board_(board), clock_(clock), log_(log) {
  if (has_system_clock(scenario)) truth_.emplace(scenario);
}

void TranslationProbe::translate(HostTime before, const cotime_reading& reading, HostTime after) {
  if (!truth_) return;
  const Kept fresh{{before - board_.start, after - board_.start}, reading};
  // One that was wrong before the news came must be void afterwards.
  if (!judge(fresh) || kept_.empty() || fresh.bracket.at - kept_.back().bracket.at >= kKeptApart)
    kept_.push_back(fresh);
  for (; fresh.bracket.at - kept_.front().bracket.at > kKeptFor; kept_.pop_front()) judge(kept_.front());
}

bool TranslationProbe::judge(const Kept& kept) {
  bool right = true;
  for (const bool is_tai : {false, true}) {
    const Nanos asked = board_.now();
    cotime_reading result{};
    if ((is_tai ? cotime_to_tai : cotime_to_utc)(clock_, &kept.reading, &result) != 0) continue;
    right &= log_.observe(*truth_, {.bracket = kept.bracket,
                                    .reading = host_time(kept.reading.time_ns) - board_.start,
                                    .asked = asked,
                                    .is_tai = is_tai,
                                    .result = {host_time(result.time_ns), Nanos{result.error_ns},
                                               static_cast<clock::Status>(result.status)}});
  }
  return right;
}

}  // namespace cotime::sim
