// UTC and TAI lie within their bounds, but for the moments after a step or a broken steering limit.
#include <fmt/format.h>

#include "sim/judge/checks.h"

namespace cotime::sim {

void judge_translations(const Hearing& hearing) {
  const TranslationLog& log = hearing.evidence().translations;
  hearing.checked(Promise::kTranslation, log.judged);
  if (log.breaches.count > 0) {
    hearing.breach(Promise::kTranslation, log.breaches.first,
                   fmt::format("UTC or TAI was outside its bound, or SYNCED past 1 us, by up to {}",
                               spoken(log.breaches.worst_excess)),
                   log.breaches.count);
  }
  if (log.before_the_news.count > 0) {
    hearing.findings().assumptions.push_back({.what = "the system clock stepped or broke its steering limit",
                                              .at = log.before_the_news.first,
                                              .detected_after = log.slowest_news,
                                              .wrong_readings = log.before_the_news.count,
                                              .wrong_for = log.slowest_news,
                                              .worst_excess = log.before_the_news.worst_excess});
  }
}

}  // namespace cotime::sim
