#include "sim/judge/translation_log.h"

#include <algorithm>

namespace cotime::sim {
namespace {

using namespace std::chrono_literals;

// The promise's own figure, not the product's constant.
constexpr Nanos kTimeForNews = 20ms;

// A rate takes a few samples to measure.
constexpr Nanos kSettling = 100ms;

}  // namespace

void TranslationLog::Wrong::add(const Wrong& other) {
  if (other.count == 0) return;
  first = count == 0 ? other.first : std::min(first, other.first);
  count += other.count;
  worst_excess = std::max(worst_excess, other.worst_excess);
}

bool TranslationLog::observe(const HostSystemClock& truth, const TranslatedReading& translated) {
  const auto& [time, error, status] = translated.result;
  const Span& bracket = translated.bracket;
  ++judged;
  if (status == clock::Status::kSynced) {
    if (synced++ == 0) first_synced = bracket.at;
  } else if (synced > 0 && bracket.at >= first_synced) {
    ++lapsed;
    last_lapse = std::max(last_lapse, bracket.at);
  }
  if (status == clock::Status::kSynced && error > kSyncedLimit) {
    breaches.add({1, bracket.at, error - kSyncedLimit});
    return false;
  }
  if (error == kUnbounded) {
    ++unbounded;
    return true;
  }
  widest_bound = std::max(widest_bound, error);

  // The clock may jump inside the bracket, so the truth is sought forwards from its start and back from its
  // end.
  const auto clock_at = [&](Nanos at) { return translated.is_tai ? truth.tai(at) : truth.utc(at); };
  const Nanos given = time.time_since_epoch();
  const Nanos first = clock_at(bracket.at);
  const Nanos last = clock_at(bracket.until);
  const Nanos width =
      truth.steady(bracket) ? truth.tai(bracket.until) - truth.tai(bracket.at) : bracket.length();
  const auto distance = [&](Nanos low) { return std::max({low - given, given - (low + width), 0ns}); };
  const Nanos excess = std::min(distance(first), distance(last - width)) - error;
  if (excess <= 0ns) {
    const bool own_doubt = translated.reading - bracket.until > 1ms || bracket.at - translated.reading > 1ms;
    if (translated.is_tai && !own_doubt && bracket.at >= kSettling &&
        truth.steady({bracket.at - kSettling, translated.asked})) {
      worst_added_error = std::max(worst_added_error, std::chrono::abs(given - clock_at(translated.reading)));
    }
    return true;
  }

  const auto surprise = truth.last_surprise({translated.asked - kTimeForNews, bracket.until});
  (surprise ? before_the_news : breaches).add({1, bracket.at, excess});
  if (surprise) slowest_news = std::max(slowest_news, translated.asked - *surprise);
  return false;
}

void TranslationLog::add(const TranslationLog& other) {
  judged += other.judged;
  synced += other.synced;
  unbounded += other.unbounded;
  lapsed += other.lapsed;
  last_lapse = std::max(last_lapse, other.last_lapse);
  widest_bound = std::max(widest_bound, other.widest_bound);
  worst_added_error = std::max(worst_added_error, other.worst_added_error);
  breaches.add(other.breaches);
  before_the_news.add(other.before_the_news);
  slowest_news = std::max(slowest_news, other.slowest_news);
}

}  // namespace cotime::sim
