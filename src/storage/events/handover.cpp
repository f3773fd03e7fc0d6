#include "storage/events/handover.h"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <sstream>
#include <utility>

#include "common/platform/file_facts.h"
#include "protocol/regions/entries.h"
#include "protocol/regions/regions.h"

namespace cotime::events {

using nlohmann::json;

json Handover::File::read(Nanos& date) const try {
  constexpr off_t kMostBytes = transport::kMaxGuests << 17U;
  const platform::Descriptor file = regions::open_entry(path, platform::Access::kRead);
  const struct stat facts = platform::facts_of(file);
  date = std::chrono::seconds{facts.st_mtim.tv_sec} + Nanos{facts.st_mtim.tv_nsec};
  std::string text(static_cast<std::size_t>(std::min(kMostBytes, facts.st_size)), '\0');
  json guests;
  // A daemon that dies in a rewrite leaves the end of the old text behind the new, where this stops.
  if (::read(file.get(), text.data(), text.size()) > 0) std::istringstream(text) >> guests;
  return guests.is_object() ? std::move(guests) : json();
} catch (const std::exception&) {
  return {};
}

// Only what is new, since a write makes the daemon go through its folder again.
platform::Descriptor Handover::File::write(std::string text) {
  const bool was_kept = std::exchange(kept, {}) == text;
  const bool created = regions::create_entry(path, text, text.size(), S_IRUSR | S_IWUSR);
  platform::Descriptor file = regions::open_entry(path, platform::Access::kWrite);
  if (!was_kept && !created &&
      (::write(file.get(), text.data(), text.size()) != std::ssize(text) ||
       ::ftruncate(file.get(), std::ssize(text)) != 0))
    throw std::runtime_error("cannot write " + path.string());
  kept = std::move(text);
  return file;
}

Watches Handover::take_over(Writer& writer) const {
  Nanos date{};
  const json backlog = backlog_.read(date);
  for (const auto& [guest, entries] : backlog.items()) {
    for (const json& entry : entries) {
      if (const auto fact = fact_in(entry); fact && (guest.empty() || regions::is_guest_name(guest))) {
        json event = describe(*fact);
        event["logged_utc_ns"] = fact->incident.logged_utc.count();
        writer.add(guest, std::move(event));
      }
    }
  }
  Watches watches;
  const json guest_count = guest_count_.read(date);
  for (const auto& [guest, next] : guest_count.items()) {
    if (regions::is_guest_name(guest) && next.is_array() && next.size() == 2 &&
        std::ranges::all_of(next, &json::is_number_unsigned))
      watches.emplace(guest, Watch::LastSynced{{next[0], true, next[1]}, date});
  }
  return watches;
}

Timescales Handover::last_timescales() const {
  Nanos date{};
  return Timescales(timescales_.read(date)["origins"]);
}

// This runs every second, so it builds no document. A guest's name needs no escaping.
void Handover::keep(const Watches& watches, const Writer& writer, const Timescales& timescales) try {
  std::vector<std::string> members;
  const auto object = [&] { return fmt::format("{{{}}}", fmt::join(std::exchange(members, {}), ",")); };
  // Before the guest count, which tells the next daemon that all up to now is accounted for.
  for (const auto& [guest, facts] : writer.unwritten())
    members.push_back(fmt::format(R"("{}":[{}])", guest, fmt::join(facts, ",")));
  backlog_.write(object());

  for (const auto& [guest, watch] : watches) {
    if (const auto& last = watch.last_synced())
      members.push_back(fmt::format(R"("{}":[{},{}])", guest, last->next.boot, last->next.number));
  }
  ::futimens(guest_count_.write(object()).get(), nullptr);
  timescales_.write(json{{"origins", timescales.describe()}}.dump());
} catch (const std::exception&) {
  return;  // The next poll tries again.
}

}  // namespace cotime::events
