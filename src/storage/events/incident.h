// One line of the host's event log: a dropout of a guest, or a stretch of its readings that was found wrong.
//
// The log is only appended to. An incident is written when it is first seen and again when more is known,
// and the last line with its key stands.
#pragma once

#include <compare>
#include <cstdint>
#include <filesystem>
#include <nlohmann/json.hpp>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/base/time.h"

namespace cotime::events {

// Besides the names of each Reason. The host gives the first four where no agent could speak.
constexpr std::string_view kGuestStopped = "guest_stopped";
constexpr std::string_view kGuestMissing = "guest_missing";  // Its region went while no daemon looked.
constexpr std::string_view kGuestRebooted = "guest_rebooted";
constexpr std::string_view kRegionDeleted = "region_deleted";
constexpr std::string_view kWrongCause = "found_wrong";
constexpr std::string_view kWithdrawn = "withdrawn";  // The host presumed a dropout, and there was none.

[[nodiscard]] constexpr bool is_planned(std::string_view cause) {
  return cause == "marker" || cause == kGuestStopped;
}

// Such a line lasts until the guest is back, and needs no region.
[[nodiscard]] constexpr bool is_absence(std::string_view cause) {
  return cause == kGuestStopped || cause == kGuestMissing;
}

struct Incident {
  struct Key {
    std::uint64_t boot = 0;  // GuestReport::first_agent_id.
    bool is_dropout = true;
    std::uint64_t number = 0;  // The guest's count of such incidents, with this one.
    std::uint64_t repeat = 0;  // A guest that goes back to a saved state counts the same numbers again.

    friend auto operator<=>(const Key&, const Key&) = default;
  };

  Key key;
  std::string cause;
  Nanos began_utc{};            // Since 1970, by the host's system clock.
  std::optional<Nanos> length;  // Empty until its end has been seen.
  std::uint64_t missed = 0;     // Incidents of its kind just before it, which are not in the log.
  Nanos logged_utc{};
  // When it was SYNCED again, if nobody saw its end, or if the system clock may have stepped meanwhile.
  std::optional<Nanos> ended_by;

  [[nodiscard]] bool is_open() const { return !length && !ended_by; }
};

[[nodiscard]] nlohmann::json describe(const Incident& incident);
[[nodiscard]] std::optional<Incident> incident_in(std::string_view line);  // Empty if it is damaged.

// Keeps what stands of these lines, oldest first.
[[nodiscard]] std::vector<Incident> standing(const std::vector<Incident>& lines);

// Raises `missed` to the gap in the numbers, whether no daemon saw those incidents or the disk lost them.
void count_gaps(std::vector<Incident>& incidents);

// None but the last so many incidents are rewritten, which is far more than a report holds.
constexpr std::size_t kOpenToChange = 16;

// The lines at the end of one guest's log: at least those of the incidents that are open to change, and
// beyond them of the `last` so many that had not ended by `since`. Damaged lines are left out. Throws if a
// file is unreadable.
[[nodiscard]] std::vector<Incident> read_incidents(const std::filesystem::path& folder, std::size_t last,
                                                   Nanos since = Nanos::min());

}  // namespace cotime::events
