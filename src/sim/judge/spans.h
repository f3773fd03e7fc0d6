// Sets of moments. Every question costs a binary search, which keeps the judge linear in a run's events.
#pragma once

#include <span>
#include <vector>

#include "sim/scenario/scenario.h"

namespace cotime::sim {

// Sorts spans, and joins those that are at most `gap` apart.
[[nodiscard]] std::vector<Span> joined(std::vector<Span> spans, Nanos gap);

// Ends count as inside, so an instant may be a member.
class SpanSet {
 public:
  SpanSet() = default;
  explicit SpanSet(std::vector<Span> spans) : spans_(joined(std::move(spans), Nanos{0})) {}

  // In order, and apart.
  [[nodiscard]] const std::vector<Span>& spans() const { return spans_; }
  [[nodiscard]] std::span<const Span> touching(const Span& span) const;

  [[nodiscard]] bool touches(const Span& span) const { return !touching(span).empty(); }
  [[nodiscard]] bool covers(const Span& span) const;
  [[nodiscard]] Nanos overlap(const Span& span) const;

  [[nodiscard]] SpanSet operator|(const SpanSet& other) const;
  [[nodiscard]] SpanSet without(const SpanSet& other) const;

 private:
  std::vector<Span> spans_;
};

}  // namespace cotime::sim
