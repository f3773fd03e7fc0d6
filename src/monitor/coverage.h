// When a guest was watched. A log with no line for some time is an all-clear only inside these stretches.
//
// A report's counts are cumulative, so two reports of one agent account for all the time between them. The
// record of the stretches lies beside the log, and can only err by saying too little: it is never flushed,
// and it names the log's last line, so that it does not vouch for a log that has lost its end.
#pragma once

#include <chrono>
#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/time.h"
#include "records/guest_report.h"

namespace cotime::monitor {

// Since 1970, by the system clock. Both ends belong to it.
struct Period {
  Nanos since = Nanos::min();
  Nanos until = Nanos::max();

  [[nodiscard]] bool overlaps(const Period& other) const {
    return since <= other.until && until >= other.since;
  }
  friend bool operator==(const Period&, const Period&) = default;
};

// It begins at a moment of SYNCED, so all its time outside SYNCED has lines that its own watcher wrote.
struct Stretch {
  Period period;
  Nanos last_line{};   // The "logged_utc_ns" of the newest of those. 0 if there is none.
  bool synced = true;  // Ever since that line.
};

// No record of a guest that is still watched is further behind than this.
constexpr Nanos kLongestLag = std::chrono::seconds{10};

// Makes stretches from the looks at one guest. No I/O and no clock.
class Coverage {
 public:
  struct Moment {
    Nanos utc{};
    Nanos monotonic{};
  };

  // Call it for each line that is added to the guest's log.
  void logged(Nanos logged_utc) { stretch_.last_line = logged_utc; }

  // Call it once the report's news has been logged. No newer report may have existed at `now`.
  // Returns the stretch that goes on, if this has made it longer.
  [[nodiscard]] std::optional<Stretch> look(const Moment& now, const records::GuestReport& report,
                                            bool synced);

 private:
  struct Sighting {
    Moment moment;
    std::uint64_t agent_id = 0;
    std::uint64_t rounds = 0;
  };

  [[nodiscard]] static bool follows_on(const Sighting& last, const Sighting& next);

  std::optional<Sighting> last_;  // Empty outside a stretch.
  Stretch stretch_;
};

// Guests that are processes may share a log, and then each has a record under its name.
[[nodiscard]] std::filesystem::path coverage_file(const std::filesystem::path& log,
                                                  std::string_view guest = "");
[[nodiscard]] std::vector<std::string> covered_guests(const std::filesystem::path& log);  // Sorted.

// A stretch takes the place of the last one if they begin alike. Throws if the disk fails.
void record_stretches(const std::filesystem::path& file, const std::vector<Stretch>& stretches);

// Oldest first, without the damaged ones. Throws if a file is unreadable.
[[nodiscard]] std::vector<Stretch> read_stretches(const std::filesystem::path& file);

// The parts of `asked` that were not watched, or whose lines the log beside `file` has lost. `holes` are
// where its numbers show that lines are missing.
[[nodiscard]] std::vector<Period> unwatched(const std::filesystem::path& file, const Period& asked,
                                            const std::vector<Period>& holes);

}  // namespace cotime::monitor
