#include "cli/unwatched.h"

#include <fmt/format.h>

#include <algorithm>
#include <stdexcept>
#include <thread>

#include "base/kernel_clocks.h"
#include "cli/text.h"

namespace cotime::cli {
namespace {

namespace fs = std::filesystem;

Nanos end_of(const Question& question) {
  const auto& [since, until] = question.period;
  return until == Nanos::max() ? std::max(since, question.asked_at) : until;
}

bool may_yet_reach(const fs::path& record, Nanos end) {
  const std::vector<monitor::Stretch> stretches = monitor::read_stretches(record);
  if (stretches.empty()) return false;
  const Nanos reached = stretches.back().period.until;
  return reached < end && reached > utc_now() - monitor::kLongestLag;
}

Period with_a_start(Period period, const fs::path& record) {
  if (period.since != Nanos::min()) return period;
  const std::vector<monitor::Stretch> stretches = monitor::read_stretches(record);
  if (!stretches.empty() && stretches.front().period.overlaps(period))
    period.since = stretches.front().period.since;
  return period;
}

}  // namespace

void await_records(const Records& records, const Question& question) {
  const Nanos end = end_of(question);
  if (!question.names_a_period() || end > question.asked_at) return;
  const auto deadline = std::chrono::steady_clock::now() + monitor::kLongestLag;
  for (const auto& record : records) {
    while (may_yet_reach(record.second, end) && std::chrono::steady_clock::now() < deadline)
      std::this_thread::sleep_for(std::chrono::milliseconds{20});
  }
}

bool was_watched(const fs::path& record, const Period& period) {
  return period != Period{} &&
         std::ranges::any_of(monitor::read_stretches(record), [&](const monitor::Stretch& stretch) {
           return stretch.period.overlaps(period);
         });
}

Unwatched find_unwatched(const Records& records, const Holes& holes, const Question& question) {
  if (!question.names_a_period()) return {};
  const Period asked{question.period.since, end_of(question)};
  if (holes.empty()) return {{"", {asked}}};
  Unwatched unwatched;
  for (const auto& [guest, its_holes] : holes) {
    const auto record = records.find(guest);
    std::vector<Period> gaps =
        record == records.end()
            ? std::vector{asked}
            : monitor::unwatched(record->second, with_a_start(asked, record->second), its_holes);
    if (!gaps.empty()) unwatched[guest] = std::move(gaps);
  }
  return unwatched;
}

void require_watched(const Unwatched& unwatched) {
  if (unwatched.empty()) return;
  std::string text =
      "the log cannot speak for these stretches, which nobody watched, or whose lines are lost:";
  for (const auto& [guest, gaps] : unwatched) {
    for (const auto& [since, until] : gaps) {
      text += fmt::format(
          "\n  {} to {}{}{}", since == Nanos::min() ? "the beginning" : utc_text(since.count(), 3),
          utc_text(until.count(), 3), guest.empty() ? "" : "  ", printable(guest).get<std::string>());
    }
  }
  throw std::runtime_error(text);
}

}  // namespace cotime::cli
