#include "monitor/coverage.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <set>
#include <sstream>
#include <tuple>
#include <utility>

#include "base/errors.h"
#include "monitor/event_files.h"
#include "platform/file_facts.h"
#include "platform/held_folder.h"
#include "regions/entries.h"
#include "regions/regions.h"

namespace cotime::monitor {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

// Several looks. An agent that is silent for longer may be running on another host.
constexpr Nanos kLongestSilence = 5s;
// The two clocks are slewed alike, so they part only by a step, or by a delay between their readings.
constexpr Nanos kLeastStep = 500ms;

constexpr std::string_view kRecord = "watched";
constexpr std::string_view kNamedRecord = "watched-";
// The newest line is rewritten in place, and no line of this size spans two sectors.
constexpr off_t kSlot = 128;
constexpr off_t kLargestRecord = 2048 * kSlot;

fs::path older_record(const fs::path& file) {
  return file.parent_path() / ("old-" + file.filename().string());
}

// It shows a line that was read in the middle of a write.
std::int64_t check_of(const Stretch& stretch) {
  return stretch.period.since.count() ^ stretch.period.until.count() ^ stretch.last_line.count() ^
         std::int64_t{stretch.synced};
}

std::string slot_of(const Stretch& stretch) {
  const std::string words =
      fmt::format("{} {} {} {:d} {}", stretch.period.since.count(), stretch.period.until.count(),
                  stretch.last_line.count(), stretch.synced, check_of(stretch));
  return fmt::format("\n{:{}}", words, kSlot - 1);
}

std::optional<Stretch> stretch_in(const std::string& line) {
  std::int64_t since = 0;
  std::int64_t until = 0;
  std::int64_t last_line = 0;
  bool synced = false;
  std::int64_t check = 0;
  if (!(std::istringstream(line) >> since >> until >> last_line >> synced >> check)) return std::nullopt;
  const Stretch stretch{{Nanos{since}, Nanos{until}}, Nanos{last_line}, synced};
  return check == check_of(stretch) && since <= until ? std::optional{stretch} : std::nullopt;
}

void record(const fs::path& path, const Stretch& stretch) {
  platform::Descriptor file = open_log_file(path, O_RDWR);
  off_t place = platform::facts_of(file).st_size / kSlot * kSlot;
  const std::string slot = slot_of(stretch);
  std::string last(slot.find(' ') + 1, '\0');
  if (place > 0 && ::pread(file.get(), last.data(), last.size(), place - kSlot) > 0 && slot.starts_with(last))
    place -= kSlot;
  if (place >= kLargestRecord) {
    fs::rename(path, older_record(path));
    file = open_log_file(path, O_RDWR);
    place = 0;
  }
  errno = ENOSPC;  // For a short write.
  if (::pwrite(file.get(), slot.data(), slot.size(), place) != kSlot)
    throw_errno("cannot write " + path.string());
}

// When the log's lines were written, back to the first one before `since`.
std::set<Nanos> dates_of_lines(const fs::path& log, Nanos since) {
  std::set<Nanos> dates;
  std::ignore = read_events(log, [&](const nlohmann::json& line) {
    const auto date = line.value("logged_utc_ns", nlohmann::json());
    return date.is_number_integer() && *dates.emplace(date.get<std::int64_t>()).first <= since;
  });
  return dates;
}

// What is left of `periods`, which are in order and apart, without `taken`.
std::vector<Period> without(const std::vector<Period>& periods, const Period& taken) {
  std::vector<Period> left;
  for (const Period& period : periods) {
    if (taken.since > taken.until || !period.overlaps(taken)) {
      left.push_back(period);
      continue;
    }
    if (period.since < taken.since) left.push_back({period.since, taken.since - 1ns});
    if (period.until > taken.until) left.push_back({taken.until + 1ns, period.until});
  }
  return left;
}

// The part of a stretch for which its lines may be gone.
std::optional<Period> lost_end(const Stretch& stretch, const std::set<Nanos>& dates) {
  if (stretch.last_line == Nanos{} || dates.contains(stretch.last_line)) return std::nullopt;
  const auto later = dates.upper_bound(stretch.last_line);
  return Period{later == dates.begin() ? Nanos::min() : *std::prev(later),
                stretch.synced ? stretch.last_line : Nanos::max()};
}

}  // namespace

bool Coverage::follows_on(const Sighting& last, const Sighting& next) {
  const Nanos passed = next.moment.monotonic - last.moment.monotonic;
  const Nanos stepped = next.moment.utc - last.moment.utc - passed;
  return next.agent_id == last.agent_id && next.rounds > last.rounds && passed <= kLongestSilence &&
         next.moment.utc >= last.moment.utc && std::chrono::abs(stepped) < kLeastStep;
}

std::optional<Stretch> Coverage::look(const Moment& now, const records::GuestReport& report, bool synced) {
  const Sighting next{now, report.agent_id, report.rounds};
  if (last_ && next.agent_id == last_->agent_id && next.rounds == last_->rounds) return std::nullopt;
  if (!last_ || !follows_on(*last_, next)) {
    last_ = synced ? std::optional{next} : std::nullopt;
    stretch_ = {{now.utc, now.utc}};
    return std::nullopt;
  }
  // This report was made at some time after the last look, so that look is as far as it surely reaches.
  stretch_.period.until = std::exchange(*last_, next).moment.utc;
  stretch_.synced = synced;
  return stretch_;
}

fs::path coverage_file(const fs::path& log, std::string_view guest) {
  return log / std::string(guest.empty() ? kRecord : kNamedRecord).append(guest);
}

std::vector<std::string> covered_guests(const fs::path& log) {
  std::vector<std::string> guests;
  if (!fs::exists(log)) return guests;
  for (const auto& entry : fs::directory_iterator(log)) {
    const std::string name = entry.path().filename();
    if (name == kRecord) guests.emplace_back();
    if (name.starts_with(kNamedRecord) && regions::is_guest_name(name.substr(kNamedRecord.size())))
      guests.push_back(name.substr(kNamedRecord.size()));
  }
  std::ranges::sort(guests);
  return guests;
}

void record_stretches(const fs::path& file, const std::vector<Stretch>& stretches) {
  regions::create_folder(file.parent_path());
  platform::in_held_folder(file, [&](const fs::path& held) {
    for (const Stretch& stretch : stretches) record(held, stretch);
  });
}

std::vector<Stretch> read_stretches(const fs::path& file) {
  std::vector<Stretch> stretches;
  for (const fs::path& path : {older_record(file), file}) {
    for (const std::string& line : lines_of(path)) {
      if (const auto stretch = stretch_in(line)) stretches.push_back(*stretch);
    }
  }
  return stretches;
}

std::vector<Period> unwatched(const fs::path& file, const Period& asked, const std::vector<Period>& holes) {
  std::vector<Stretch> stretches = read_stretches(file);
  std::erase_if(stretches, [&](const Stretch& stretch) { return !stretch.period.overlaps(asked); });
  Nanos oldest_line = Nanos::max();
  for (const Stretch& stretch : stretches) {
    if (stretch.last_line != Nanos{}) oldest_line = std::min(oldest_line, stretch.last_line);
  }
  const std::set<Nanos> dates = dates_of_lines(file.parent_path(), oldest_line);

  std::vector<Period> gaps{asked};
  for (const Stretch& stretch : stretches) {
    std::vector<Period> known{stretch.period};
    if (const auto lost = lost_end(stretch, dates)) known = without(known, *lost);
    for (const Period& hole : holes) known = without(known, hole);
    for (const Period& period : known) gaps = without(gaps, period);
  }
  return gaps;
}

}  // namespace cotime::monitor
