#include "storage/events/guest_count.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include "common/platform/file_facts.h"

namespace cotime::events {
namespace {

// The calls from one step of the system clock to the next.
struct CountedPass {
  Nanos booted{};
  Period uptime;  // From its first call to its last.
  Periods called;
};

Nanos uptime_at(Nanos date, const Stretch& call) {
  return clamped(Int128{date.count()} - call.offset.count());
}

// They are in the order of their writing.
std::vector<CountedPass> passes_in(const std::vector<Stretch>& guest_count) {
  std::vector<CountedPass> passes;
  Nanos last_stored{};
  for (const Stretch& call : guest_count) {
    // Release 0.7.0 stores no uptime of its own. It leaves 0, or copies that of the entry before.
    const Nanos stored = call.reached.time_since_epoch();
    const bool is_own = std::exchange(last_stored, stored) != stored && stored != Nanos{};
    if (call.period.is_empty()) continue;
    if (passes.empty() || !is_same_pass(call.offset, passes.back().booted))
      passes.push_back({call.offset, {is_own ? stored : uptime_at(call.period.since, call)}});
    passes.back().uptime.until = uptime_at(call.period.until, call);
    passes.back().called.push_back(call.period);
  }
  for (CountedPass& pass : passes) pass.called = merged(std::move(pass.called));
  return passes;
}

// The uptime between the last call of one pass and the first of the next. The step may have come at any point
// of it, so it is given by the dates of both. A reboot sets the uptime back, and so leaves none as a rule.
Periods gap_at_step(const CountedPass& before, const CountedPass& after) {
  Periods gap;
  for (const Nanos booted : {before.booted, after.booted}) {
    gap.push_back({clamped(Int128{before.uptime.until.count()} + booted.count() + 1),
                   clamped(Int128{after.uptime.since.count()} + booted.count() - 1)});
  }
  return gap;
}

// The dates of all the uptime in which no guests were counted. Another pass of those dates says nothing of
// it.
Periods uncalled(const std::vector<CountedPass>& passes) {
  Periods gaps;
  for (auto pass = passes.begin(); pass != passes.end(); ++pass) {
    const Period span{pass->called.front().since, pass->called.back().until};
    std::ranges::copy(without({span}, pass->called), std::back_inserter(gaps));
    if (pass != passes.begin()) std::ranges::copy(gap_at_step(pass[-1], *pass), std::back_inserter(gaps));
  }
  return gaps;
}

// `in_this_pass` is the first date of `period` that cannot be from before a step.
GuestSample call_from(Nanos in_this_pass, const Period& period, std::size_t guests, Nanos booted) {
  const GuestSample::GuestCount guest_count{period, static_cast<std::uint32_t>(guests),
                                            in_this_pass - booted};
  return {.utc = period.until, .boot = {.utc = booted}, .guest_count = guest_count};
}

}  // namespace

std::filesystem::path guest_count_file(const std::filesystem::path& logs) { return logs / "roll"; }

GuestSample count_sample(const Period& period, std::size_t guests, Nanos booted) {
  return call_from(period.since, period, guests, booted);
}

GuestSample count_sample_by_folder(const Period& period, std::size_t guests, Nanos booted) {
  return call_from(period.until, period, guests, booted);
}

Nanos unchanged_since(const std::filesystem::path& regions) {
  const struct stat facts = platform::facts_of(regions);
  if (facts.st_nlink == 0) return Nanos::max();
  return std::chrono::seconds{facts.st_ctim.tv_sec} + Nanos{facts.st_ctim.tv_nsec};
}

Periods with_unknown_guests(const std::vector<Stretch>& guest_count, const std::vector<Periods>& stays,
                            const Periods& before_counts, const Period& window) {
  // After going back to it, release 0.6.0 rewrites each guest's last stretch as its own, from its start.
  const Periods since_counts = guest_count.empty() ? Periods{} : Periods{{guest_count.front().period.since}};
  Periods called = without(before_counts, since_counts);
  Periods short_of_one = uncalled(passes_in(guest_count));
  for (const Stretch& call : guest_count) {
    const Period part = call.period.within(window);
    if (call.kind != Stretch::Kind::kGuestCount || part.is_empty()) continue;
    const auto known =
        std::ranges::count_if(stays, [&](const Periods& stay) { return overlaps(stay, part); });
    (std::cmp_less(known, call.tag) ? short_of_one : called).push_back(part);
  }
  return without({window}, without(merged(std::move(called)), merged(std::move(short_of_one))));
}

}  // namespace cotime::events
