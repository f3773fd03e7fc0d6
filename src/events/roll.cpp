#include "events/roll.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include "platform/file_facts.h"

namespace cotime::events {
namespace {

// What one pass of the system clock has left out. Another pass of those dates says nothing of it.
Periods gaps_in_passes(const std::vector<Stretch>& roll) {
  Periods gaps;
  for (auto call = roll.begin(); call != roll.end();) {
    Periods pass;
    for (const Nanos booted = call->offset; call != roll.end() && is_same_pass(call->offset, booted); ++call)
      pass.push_back(call->period);
    pass = merged(std::move(pass));
    if (!pass.empty())
      std::ranges::copy(without({{pass.front().since, pass.back().until}}, pass), std::back_inserter(gaps));
  }
  return gaps;
}

}  // namespace

std::filesystem::path roll_file(const std::filesystem::path& logs) { return logs / "roll"; }

Sighting roll_call(const Period& period, std::size_t guests, Nanos booted) {
  return {
      .utc = period.until, .boot = {.utc = booted}, .roll = {{period, static_cast<std::uint32_t>(guests)}}};
}

Nanos unchanged_since(const std::filesystem::path& regions) {
  const struct stat facts = platform::facts_of(regions);
  if (facts.st_nlink == 0) return Nanos::max();
  return std::chrono::seconds{facts.st_ctim.tv_sec} + Nanos{facts.st_ctim.tv_nsec};
}

Periods with_unknown_guests(const std::vector<Stretch>& roll, const std::vector<Periods>& stays,
                            const Periods& before_rolls, const Period& window) {
  // After going back to it, release 0.6.0 rewrites each guest's last stretch as its own, from its start.
  const Periods since_rolls = roll.empty() ? Periods{} : Periods{{roll.front().period.since}};
  Periods called = without(before_rolls, since_rolls);
  Periods short_of_one = gaps_in_passes(roll);
  for (const Stretch& call : roll) {
    const Period part = call.period.within(window);
    if (call.kind != Stretch::Kind::kRoll || part.is_empty()) continue;
    const auto known =
        std::ranges::count_if(stays, [&](const Periods& stay) { return overlaps(stay, part); });
    (std::cmp_less(known, call.tag) ? short_of_one : called).push_back(part);
  }
  return without({window}, without(merged(std::move(called)), merged(std::move(short_of_one))));
}

}  // namespace cotime::events
