#include "sim/judge/spans.h"

#include <algorithm>

namespace cotime::sim {

std::vector<Span> joined(std::vector<Span> spans, Nanos gap) {
  std::ranges::sort(spans, {}, &Span::at);
  std::vector<Span> result;
  for (const Span& span : spans) {
    if (result.empty() || span.at - gap > result.back().until) result.push_back(span);
    result.back().until = std::max(result.back().until, span.until);
  }
  return result;
}

std::span<const Span> SpanSet::touching(const Span& span) const {
  const auto first = std::ranges::lower_bound(spans_, span.at, {}, &Span::until);
  return {first, std::ranges::upper_bound(first, spans_.end(), span.until, {}, &Span::at)};
}

bool SpanSet::covers(const Span& span) const {
  const auto found = touching(span);
  return !found.empty() && found.front().at <= span.at && span.until <= found.front().until;
}

Nanos SpanSet::overlap(const Span& span) const {
  Nanos total{0};
  for (const Span& each : touching(span))
    total += std::min(each.until, span.until) - std::max(each.at, span.at);
  return total;
}

SpanSet SpanSet::operator|(const SpanSet& other) const {
  std::vector<Span> both = spans_;
  both.insert(both.end(), other.spans_.begin(), other.spans_.end());
  return SpanSet(std::move(both));
}

SpanSet SpanSet::without(const SpanSet& other) const {
  std::vector<Span> left;
  for (Span rest : spans_) {
    for (const Span& hole : other.touching(rest)) {
      if (hole.at > rest.at) left.push_back({rest.at, hole.at});
      rest.at = hole.until;
    }
    if (rest.at < rest.until) left.push_back(rest);
  }
  return SpanSet(std::move(left));
}

}  // namespace cotime::sim
