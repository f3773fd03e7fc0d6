#include "daemon/utc/utc_dropouts.h"

#include <utility>

#include "daemon/utc/system_clock_model.h"
#include "library/api/scales.h"

namespace cotime::host {
namespace {

using records::kLongestUnwatched;
using records::Segment;
using records::Translation;

// For a reading with no error, up to the next sample. An inherited one may have been written by a guest.
bool translates_as_synced(const Translation& translation) {
  const Segment& segment = translation.segment;
  return translation.limit == records::SteeringLimit::kInForce && clock::in_range(ns(segment.from)) &&
         clock::in_range(Int128{2} * ns(segment.until)) && std::abs(segment.rate) < 1 &&
         clock::line_error(segment, true, segment.until + kSamplePeriod, 0) <= real(kSyncedLimit);
}

Nanos utc_at(const Segment& segment, HostTime time) {
  return Nanos{static_cast<std::int64_t>(
      clock::on_scale(clock::Scale::kUtc, segment.calendar, clock::even_time(segment, time)))};
}

// Why SYNCED does not last from one to the next.
std::optional<UtcCause> break_between(const Translation& last, const Translation& next) {
  const Segment& segment = next.segment;
  if (segment.edge_error == kUnbounded || segment.timescale != last.segment.timescale)
    return UtcCause::kReference;
  if (segment.unbroken_since == last.segment.unbroken_since)
    return translates_as_synced(next) ? std::nullopt : std::optional{UtcCause::kBound};
  const bool stalled = segment.until - last.segment.until > kLongestUnwatched;
  return stalled && next.limit == last.limit ? UtcCause::kDaemonStalled : UtcCause::kClockBroke;
}

}  // namespace

void UtcDropoutCounter::inherit(const Translation& translation) {
  if (translates_as_synced(translation)) synced_ = translation;
  inherited_ = true;
}

void UtcDropoutCounter::rebase(const Segment& segment, HostTime boot) {
  const std::uint64_t timescale = std::exchange(dropouts_.timescale, segment.timescale);
  moved_ = boot - std::exchange(dropouts_.boot, boot);
  if (timescale == 0) {
    // The last daemon left only its translation, so UTC has to tie the two.
    const bool changed = synced_ && synced_->segment.timescale != segment.timescale &&
                         clock::in_range(synced_->segment.offset.count());
    moved_ = changed ? synced_->segment.offset - segment.offset : Nanos{};
  } else if (timescale == segment.timescale && (segment.flags & Segment::kSettable) == 0) {
    moved_ = {};
  }
  for (UtcDropout& dropout : dropouts_.recent) dropout.began += moved_;
}

bool UtcDropoutCounter::add(const Translation& translation, bool has_guests) {
  if (!has_guests || translation.limit == records::SteeringLimit::kNone) synced_.reset();
  const HostTime now = translation.segment.until;
  const auto latest = [this]() -> UtcDropout& {
    return dropouts_.recent[dropouts_.count % dropouts_.recent.size()];
  };
  bool news = false;
  if (const auto cause = synced_ ? break_between(*synced_, translation) : std::nullopt; cause && synced_) {
    // Readings since the last sample lose their bound in hindsight, unless that has only grown.
    const Segment& last = synced_->segment;
    const HostTime began = cause == UtcCause::kBound ? now : last.until;
    ++dropouts_.count;
    latest() = {inherited_ ? UtcCause::kDaemonDown : *cause, cause == UtcCause::kBound ? now : began + moved_,
                utc_at(last, began)};
    news = true;
  }
  inherited_ = false;
  synced_ = translates_as_synced(translation) ? std::optional{translation} : std::nullopt;
  const bool over = synced_ || translation.limit == records::SteeringLimit::kNone;
  if (over && dropouts_.count > 0 && latest().length == kUnbounded) {
    latest().length = std::max(now - latest().began, Nanos{});
    latest().ended_utc = utc_at(translation.segment, now);
    news = true;
  }
  return news;
}

}  // namespace cotime::host
