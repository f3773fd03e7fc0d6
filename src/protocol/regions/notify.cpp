#include "protocol/regions/notify.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstdio>

#include "common/platform/lease.h"
#include "protocol/records/claim.h"
#include "protocol/regions/folder_lock.h"
#include "protocol/regions/ownership.h"
#include "protocol/regions/regions.h"
#include "protocol/regions/repair.h"
#include "protocol/regions/replacement.h"

namespace cotime::regions {
namespace {

namespace fs = std::filesystem;
using platform::Access;
using platform::Descriptor;

// True if an agent has ended the page of the region before this one, so that its readers need no marker.
bool is_followed(const fs::path& file) try {
  const platform::Mapping region = map_unchecked<transport::GuestRegion>(file, Access::kRead, Stay::kVisit);
  const auto& claim = region.as<records::Claim>(records::kClaimOffset);
  return claim.took_over == region.inode();
} catch (const std::runtime_error&) {
  return false;
}

class Round {
 public:
  Round(const Sought& sought, const Notify& tell) : sought_(sought), tell_(tell) {}

  Notified told;

  // Returns those that have no present region.
  std::set<std::string> tell_present(const std::set<std::string>& guests) {
    std::set<std::string> absent;
    if (guests.empty()) return absent;
    const FolderLock turn(sought_.folder, patience_);
    note(turn);
    for (const std::string& guest : guests) {
      const fs::path path = guest_path(sought_.folder, guest);
      try {
        const Descriptor file = open_entry(path, Access::kWrite);
        platform::note_visit(file);
        const std::string shortfall = tell_file(guest, file, turn, false);
        if (!shortfall.empty()) told.fail(kExitCheckFailed, fmt::format("{}: {}", guest, shortfall));
      } catch (const std::system_error& error) {
        if (error.code() == std::errc::no_such_file_or_directory) {
          absent.insert(guest);
        } else {
          told.fail(kExitCannotRun, error.what());
        }
      } catch (const BadInput& error) {
        told.fail(kExitBadInput, error.what());
      }
    }
    return absent;
  }

  // Returns the guests that have an earlier file.
  std::set<std::string> tell_earlier() {
    std::map<platform::FileId, std::string> shortfalls;
    const auto reach = [&](const std::string& guest, const Descriptor& file) {
      const FolderLock turn(sought_.folder, patience_);
      note(turn);
      shortfalls[platform::id_of(platform::facts_of(file))] = tell_file(guest, file, turn, true);
    };
    std::set<std::string> guests;
    const Predecessors predecessors = reach_predecessors(sought_, reach);
    for (const std::string& place : predecessors.unsearched) {
      told.fail(
          kExitCheckFailed,
          fmt::format(
              "cannot look through {} in time. A guest there whose region has been deleted is not reached",
              place));
    }
    // A folder with no record is most often a new one, where there is nothing to void.
    const bool lost = predecessors.hidden == Predecessors::Hidden::kLostRegion;
    if (lost || (tell_ && predecessors.hidden == Predecessors::Hidden::kUnknown)) {
      told.fail(kExitCheckFailed, fmt::format("{} {} lost a region, and a process that this user cannot read "
                                              "may have it. Run this as root, outside any container",
                                              sought_.folder.string(), lost ? "has" : "may have"));
    }
    for (const Predecessor& earlier : predecessors.found) {
      guests.insert(earlier.guest);
      if (earlier.reached) told.earlier_files.insert(earlier.id);
      if (!earlier.holders.empty()) remark_on(earlier, shortfalls[earlier.id]);
    }
    return guests;
  }

 private:
  void note(const FolderLock& turn) {
    if (!turn.timed_out() || std::exchange(patience_, {}) == Nanos{} || !tell_) return;
    told.fail(kExitCheckFailed, fmt::format("another command is stuck in {}. It may yet undo this one's work",
                                            sought_.folder.string()));
  }

  std::string tell_file(const std::string& guest, const Descriptor& file, const FolderLock& turn,
                        bool earlier) {
    std::string shortfall;
    change_region(file, guest_path(sought_.folder, guest), [&](transport::GuestRegion& region) {
      const bool overtakes = turn.shared() && region.host_status.signal().marking();
      // Voiding takes the bound away, but only a marker keeps order across a jump of the counter.
      if (tell_) shortfall = tell_(guest, region);
      if (tell_ && overtakes && shortfall.empty())
        shortfall = "another user's command is in the middle of marking it, and may yet undo this one's work";
      if (earlier) void_region(region);
    });
    return shortfall;
  }

  void remark_on(const Predecessor& earlier, const std::string& shortfall) {
    const std::string who = fmt::format("{}: process {} has an earlier file of the region", earlier.guest,
                                        fmt::join(earlier.holders, ", "));
    if (earlier.reached) {
      told.remarks.push_back(
          who + ", which is now void. If that is a VM, it has no bound until it is shut down and started");
    }
    if ((earlier.reached && shortfall.empty()) || is_followed(guest_path(sought_.folder, earlier.guest)))
      return;
    told.fail(kExitCheckFailed, earlier.reached
                                    ? fmt::format("{}, and there {}", who, shortfall)
                                    : who + ", which no marker can reach. That guest must be restarted");
  }

  const Sought& sought_;
  const Notify& tell_;
  Nanos patience_ = FolderLock::kPatience;
};

}  // namespace

void Notified::fail(int code, std::string remark) {
  exit_code = std::max(exit_code, code);
  if (std::ranges::count(remarks, remark) == 0) remarks.push_back(std::move(remark));
}

int Notified::report(const char* program) const {
  for (const std::string& remark : remarks)
    static_cast<void>(std::fprintf(stderr, "%s: %s\n", program, remark.c_str()));
  return exit_code;
}

Notified notify_guests(const Sought& sought, const Notify& tell) {
  require_honest_path(sought.folder);
  std::set<std::string> guests = sought.guests.value_or(std::set<std::string>{});
  if (!sought.guests && fs::is_directory(sought.folder))
    std::ranges::move(guest_names(sought.folder), std::inserter(guests, guests.end()));
  Round round(sought, tell);
  const std::set<std::string> absent = round.tell_present(guests);
  const std::set<std::string> with_earlier = round.tell_earlier();
  // A reader may go from an earlier region's marker to the present one's, whose date must then be no earlier.
  static_cast<void>(round.tell_present(with_earlier));
  for (const std::string& guest : absent) {
    if (sought.guests && !with_earlier.contains(guest))
      round.told.fail(kExitBadInput, sought.folder.string() + " has no guest named " + guest);
  }
  return std::move(round.told);
}

Notified void_predecessors(const Sought& sought) {
  const Notify nothing;
  Round round(sought, nothing);
  static_cast<void>(round.tell_earlier());
  return std::move(round.told);
}

}  // namespace cotime::regions
