#include "sim/judge/translation_probe.h"

namespace cotime::sim {
namespace {

using namespace std::chrono_literals;

constexpr Nanos kKeptFor = 200ms;
constexpr Nanos kKeptApart = 1ms;

}  // namespace

TranslationProbe::TranslationProbe(const Scenario& scenario, Subject subject, TranslationLog& log)
    : subject_(std::move(subject)), log_(log) {
  if (has_system_clock(scenario)) truth_.emplace(scenario);
}

void TranslationProbe::translate(HostTime before, const cotime_reading& reading, HostTime after) {
  if (!truth_) return;
  const Kept fresh{{before - subject_.start, after - subject_.start}, reading};
  // One that was wrong before the news came must be void afterwards.
  if (!judge(fresh) || kept_.empty() || fresh.bracket.at - kept_.back().bracket.at >= kKeptApart)
    kept_.push_back(fresh);
  for (; fresh.bracket.at - kept_.front().bracket.at > kKeptFor; kept_.pop_front()) judge(kept_.front());
}

bool TranslationProbe::judge(const Kept& kept) {
  bool right = true;
  for (const bool is_tai : {false, true}) {
    const Nanos asked = subject_.now();
    cotime_reading result{};
    if (subject_.translate(is_tai ? clock::Scale::kTai : clock::Scale::kUtc, kept.reading, result) != 0)
      continue;
    right &= log_.observe(*truth_, {.bracket = kept.bracket,
                                    .reading = host_time(kept.reading.time_ns) - subject_.start,
                                    .asked = asked,
                                    .is_tai = is_tai,
                                    .result = {host_time(result.time_ns), Nanos{result.error_ns},
                                               static_cast<clock::Status>(result.status)}});
  }
  return right;
}

}  // namespace cotime::sim
