// UTC and TAI lie within their bounds. One that was wrong just after a step or a broken limit names that.
#include <fmt/format.h>

#include "sim/judge/checks.h"

namespace cotime::sim {

void judge_translations(const CheckContext& context) {
  const TranslationLog& log = context.evidence().translations;
  context.checked(Promise::kTranslation, log.judged);
  const auto report = [&](const TranslationLog::Wrong& wrong) {
    if (wrong.count == 0) return false;
    context.breach(Promise::kTranslation, wrong.first,
                   fmt::format("UTC or TAI was outside its bound, or SYNCED past 1 us, by up to {}",
                               spoken(wrong.worst_excess)),
                   wrong.count);
    return true;
  };
  report(log.breaches);
  if (!report(log.before_the_news)) return;
  const BrokenAssumption assumption{.what = "the system clock stepped or broke its steering limit",
                                    .at = log.before_the_news.first,
                                    .detected_after = log.slowest_news,
                                    .wrong_readings = log.before_the_news.count,
                                    .wrong_for = log.slowest_news,
                                    .worst_excess = log.before_the_news.worst_excess};
  context.verdict.breaches.back().assumption = assumption.what;
  context.findings().assumptions.push_back(assumption);
}

}  // namespace cotime::sim
