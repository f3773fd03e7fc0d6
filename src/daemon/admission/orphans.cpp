#include "daemon/admission/orphans.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <iterator>
#include <set>
#include <utility>

#include "common/platform/detached.h"
#include "hypervisor/launch_record.h"
#include "monitor/heartbeat.h"
#include "monitor/orphan_note.h"
#include "protocol/regions/regions.h"
#include "protocol/transport/identity.h"
#include "protocol/transport/layout.h"

namespace cotime::host {
namespace {

// One report proves nothing, since it may have been under way as the guest was shut down.
constexpr int kReportsOfAnOrphan = 2;
// Several rounds at the slowest rate. The mapping keeps the deleted file's memory until then.
constexpr std::chrono::seconds kSilenceOfAStoppedGuest{5};
// Others than our commands, such as a QEMU that is ending, have a region for a moment too.
constexpr std::chrono::seconds kLongestVisit{1};
// A launch that gets no region changes nothing in the folder.
constexpr std::chrono::seconds kLaunchPollPeriod{5};

std::uint64_t report_in(const GuestView& view) {
  return view.region->as<transport::GuestRegion>().report.checksum();
}

std::set<std::string> names_of(const std::vector<GuestView>& views) {
  std::set<std::string> names;
  for (const GuestView& view : views) names.insert(view.name);
  return names;
}

std::future<regions::Strays> start_search(const std::filesystem::path& regions) {
  return platform::run_detached(
      [regions] {
        try {
          return regions::find_strays(regions, regions::Record::kMend);
        } catch (const std::runtime_error&) {
          return regions::Strays{.may_be_more = true};
        }
      },
      false);
}

// It stands for a region that is out of reach, and shows no agent.
std::shared_ptr<const platform::Mapping> blank_region() try {
  return std::make_shared<const platform::Mapping>("/dev/zero", platform::Access::kRead,
                                                   sizeof(transport::GuestRegion));
} catch (const std::runtime_error&) {
  return nullptr;
}

}  // namespace

bool Orphans::Departed::runs_on() const { return unended || stranded || reports == kReportsOfAnOrphan; }

bool Orphans::Departed::has_ended(std::chrono::steady_clock::time_point now) const {
  const bool is_silent = report == 0 || now - heard > kSilenceOfAStoppedGuest;
  return is_silent && !unended && !held;
}

// An agent that runs on goes on writing reports into the deleted file, which is still mapped here.
void Orphans::Departed::follow_reports(std::chrono::steady_clock::time_point now) {
  const std::uint64_t latest = report_in(view);
  if (latest == report) return;
  report = latest;
  reports = std::min(reports + 1, kReportsOfAnOrphan);
  heard = now;
}

// The first poll of the guests should already know the answer.
Orphans::Orphans(std::filesystem::path regions, const std::filesystem::path& state)
    : regions_(std::move(regions)),
      search_(start_search(regions_)),
      reading_folders_(
          platform::run_detached([state, regions = regions_] { return swap_folder_list(state, regions); })) {
  static_cast<void>(platform::is_ready(search_, kLongestVisit / 2));
  // A new folder of regions raises this doubt, which only the disk can explain.
  if (doubts_the_record_) static_cast<void>(platform::is_ready(reading_folders_, kLongestVisit / 2));
}

// True if there is a new answer.
bool Orphans::follow_search(std::chrono::steady_clock::time_point now) {
  if (platform::is_ready(reading_folders_)) {
    earlier_folders_ = reading_folders_.get();
    next_poll_ = now;
  }
  const bool is_over = platform::is_ready(search_);
  if (is_over) {
    strays_ = search_.get();
    if (strays_.saw_everything) doubts_the_record_ = false;
    next_search_ = now + kLaunchPollPeriod;
    if (doubts_the_record_ && !strays_.may_be_more && strays_.guests.empty() &&
        regions::may_have_lost_a_vm(regions_))
      spdlog::warn(
          "a VM may have lost its region unseen; the host's audit is unknown until root's `mark --all`");
  }
  if (!search_.valid() && now >= next_search_ && (strays_.may_be_more || !strays_.guests.empty()))
    search_ = start_search(regions_);
  return is_over;
}

bool Orphans::may_have_more() const {
  const std::scoped_lock lock(mutex_);
  return strays_.may_be_more || doubts_the_record_;
}

void Orphans::follow(std::vector<GuestView> present, std::set<std::string> refused,
                     const std::map<std::string, bool>& stranded) {
  const auto now = std::chrono::steady_clock::now();
  const std::set<std::string> names = names_of(present);
  if (present.empty() && !refused.empty()) monitor::note_all_refused(regions_);

  const std::scoped_lock lock(mutex_);
  for (const GuestView& view : std::exchange(present_, std::move(present))) {
    if (!names.contains(view.name)) add_departed(view, now);
  }

  // The rest reads several folders. So while nothing happens, it is done only every few seconds.
  const bool has_searched = follow_search(now);
  const bool launches_changed = follow_launches();
  const bool is_quiet = !has_searched && !launches_changed && departed_.empty() && refused.empty();
  if (is_quiet && now < next_poll_) return;
  next_poll_ = now + kLaunchPollPeriod;
  doubts_the_record_ = doubts_the_record_ && regions::may_have_lost_a_vm(regions_);

  update_departed(find_unended(std::move(refused), names), stranded, now);
  // A guest is no orphan once it is served again, or once nothing shows that it runs.
  std::erase_if(departed_, [&](const Departed& guest) {
    return names.contains(guest.view.name) || guest.has_ended(now);
  });
  write_note();
}

// True if the hook's records of running VMs have changed since the last call.
bool Orphans::follow_launches() {
  const std::uint64_t launches = platform::imprint_of(platform::facts_of(vm::Places{}.running()));
  return std::exchange(launches_, launches) != launches;
}

// The guests that have no region in service, though something other than a report shows that they run.
std::set<std::string> Orphans::find_unended(std::set<std::string> refused,
                                            const std::set<std::string>& served) const {
  std::set<std::string> unended = vm::launched_without_region(regions_);
  unended.insert(strays_.guests.begin(), strays_.guests.end());
  unended.merge(refused);
  std::ranges::set_difference(guests_left_in(earlier_folders_), served,
                              std::inserter(unended, unended.end()));
  return unended;
}

void Orphans::add_departed(GuestView view, std::chrono::steady_clock::time_point now) {
  view.deleted = true;
  departed_.push_back({.view = view, .report = report_in(view), .heard = now});
}

void Orphans::update_departed(std::set<std::string> unended, const std::map<std::string, bool>& stranded,
                              std::chrono::steady_clock::time_point now) {
  for (Departed& guest : departed_) {
    guest.unended = unended.erase(guest.view.name) > 0;
    guest.held = stranded.contains(guest.view.name);
    if (guest.held && !guest.stranded && stranded.at(guest.view.name)) guest.left = now;
    guest.stranded = guest.held && now - guest.left > kLongestVisit;
    guest.follow_reports(now);
  }
  // The names that remain are of guests whose regions this daemon has not mapped.
  for (const std::string& name : unended) {
    if (const auto blank = blank_region()) {
      add_departed({name, transport::identity_of(name), blank}, now);
      departed_.back().unended = true;
    }
  }
}

// `cotime status` learns of the orphans from this note. If it cannot be written, the next call tries again.
void Orphans::write_note() {
  std::set<std::string> orphans;
  for (const Departed& guest : departed_) {
    if (guest.runs_on()) orphans.insert(guest.view.name);
  }
  if (strays_.may_be_more) orphans.insert("?");  // It stands for any that cannot be named.
  if (orphans != noted_ && monitor::note_orphans(regions_, orphans)) noted_ = orphans;
}

std::vector<GuestView> Orphans::added_to(std::vector<GuestView> present) const {
  const std::set<std::string> names = names_of(present);
  const std::scoped_lock lock(mutex_);
  for (const Departed& guest : departed_) {
    // Nothing is said of a deletion that may yet prove to be a shutdown.
    if ((guest.runs_on() || guest.held) && !names.contains(guest.view.name))
      present.emplace_back(guest.view).deleted = guest.runs_on();
  }
  return present;
}

}  // namespace cotime::host
