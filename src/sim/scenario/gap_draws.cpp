#include "sim/scenario/gap_draws.h"

#include <cmath>

namespace cotime::sim {
namespace {

// With gaps on both sides, a guest and the daemon then both run for about half of the time.
constexpr double kLoadShare = 0.3;

std::optional<Gaps> as_gaps(const Event& event, bool for_daemon) {
  if (!event.takes_cpu()) return std::nullopt;
  if (event.as<Load>() != nullptr) return Gaps{.share = kLoadShare};
  std::optional<Gaps> gaps;
  if (const auto* const given = event.as<Gaps>()) gaps = *given;
  // As if the group always wanted a whole core.
  if (const auto* const quota = event.as<Quota>(); quota != nullptr && quota->share < 1) {
    const double ms = 1000 * in_seconds(quota->period) * (1 - quota->share);
    gaps = {quota->process, {ms, ms}, 1 - quota->share};
  }
  return gaps && (gaps->process == Process::kHost) == for_daemon ? gaps : std::nullopt;
}

}  // namespace

GapDraws::GapDraws(const Scenario& scenario, const Event& event, const Gaps& gaps,
                   std::optional<std::size_t> guest, std::size_t vcpu)
    : event_(&event),
      gaps_(gaps),
      random_(scenario.seed,
              {kGapStream, guest.value_or(kMaxGuests), static_cast<std::uint64_t>(event.line), vcpu}) {}

// Each decade is as likely as the next.
Nanos GapDraws::draw_length() {
  return Nanos{std::llround(1e6 * gaps_.ms.from * std::pow(gaps_.ms.to / gaps_.ms.from, random_.fraction()))};
}

// A turn comes before each gap. It is drawn like a gap, and scaled to give the share.
std::optional<Span> GapDraws::next() {
  while (const auto occurrence = event_->occurrence_from(from_)) {
    const auto turn = std::chrono::round<Nanos>(draw_length() * ((1 - gaps_.share) / gaps_.share));
    const Nanos at = std::max(from_, occurrence->at) + turn;
    from_ = std::min(at + draw_length(), occurrence->until);
    if (at < from_) return Span{at, from_};
  }
  return std::nullopt;
}

std::vector<Span> virtual_gaps(const Scenario& scenario, const Event& event,
                               std::optional<std::size_t> guest) {
  const auto gaps = as_gaps(event, !guest);
  if (!gaps || (guest && !event.guests[*guest])) return {};
  std::vector<Span> spans;
  GapDraws draws(scenario, event, *gaps, guest);
  while (const auto span = draws.next()) spans.push_back(*span);
  return spans;
}

}  // namespace cotime::sim
