#include "host/orphans.h"

#include <algorithm>
#include <set>
#include <utility>

#include "monitor/heartbeat.h"
#include "monitor/orphan_note.h"
#include "regions/regions.h"
#include "transport/identity.h"
#include "transport/layout.h"
#include "vm/launch_record.h"

namespace cotime::host {
namespace {

// One may have been under way.
constexpr int kReportsOfAnOrphan = 2;
// Several rounds at the slowest rate. The mapping keeps the deleted file's memory until then.
constexpr std::chrono::seconds kSilenceOfAStoppedGuest{5};
// A command such as `status` has a region for a moment too.
constexpr std::chrono::seconds kLongestVisit{1};
// A launch that gets no region changes nothing in the folder.
constexpr std::chrono::seconds kLookAtLaunches{5};

std::uint64_t report_in(const GuestView& view) {
  return view.region->as<transport::GuestRegion>().report.checksum();
}

std::set<std::string> names_of(const std::vector<GuestView>& views) {
  std::set<std::string> names;
  for (const GuestView& view : views) names.insert(view.name);
  return names;
}

// At a VM's end the hook deletes its record first, and then its region. So the record is read once more.
std::set<std::string> launched_without_region(const std::filesystem::path& regions) {
  std::set<std::string> names;
  for (const auto& [uuid, launch] : vm::launches_by_uuid({})) {
    std::error_code no_folder;
    // One with no guest's name is still being launched, or runs with a blank device.
    if ((launch.guest.empty() && !launch.ran) || !launch.has_lost_region() ||
        !std::filesystem::equivalent(launch.region.parent_path(), regions, no_folder))
      continue;
    const std::string file = launch.region.filename();
    if (const auto again = vm::launch_of(uuid);
        again && again->file() == launch.file() && file.starts_with(regions::kGuestPrefix))
      names.insert(file.substr(regions::kGuestPrefix.size()));
  }
  return names;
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

void Orphans::follow(std::vector<GuestView> present, std::set<std::string> refused,
                     const std::set<std::string>& stranded) {
  const auto now = std::chrono::steady_clock::now();
  const std::set<std::string> names = names_of(present);
  if (present.empty() && !refused.empty()) monitor::note_all_refused(regions_);
  const std::scoped_lock lock(mutex_);
  const auto depart = [&](GuestView view) {
    view.deleted = true;
    departed_.push_back({.view = view, .report = report_in(view), .heard = now});
  };
  for (const GuestView& view : std::exchange(present_, std::move(present))) {
    if (!names.contains(view.name)) depart(view);
  }
  if (now < next_look_ && departed_.empty() && refused.empty()) return;
  next_look_ = now + kLookAtLaunches;

  std::set<std::string> unended = launched_without_region(regions_);
  unended.merge(refused);
  for (Departed& guest : departed_) {
    guest.unended = unended.erase(guest.view.name) > 0;
    guest.held = stranded.contains(guest.view.name);
    guest.stranded = guest.held && now - guest.left > kLongestVisit;
    if (const std::uint64_t report = report_in(guest.view); std::exchange(guest.report, report) != report) {
      guest.reports = std::min(guest.reports + 1, kReportsOfAnOrphan);
      guest.heard = now;
    }
  }
  for (const std::string& name : unended) {
    if (const auto blank = blank_region()) {
      depart({name, transport::identity_of(name), blank});
      departed_.back().unended = true;
    }
  }
  std::erase_if(departed_, [&](const Departed& guest) {
    const bool has_stopped = guest.report == 0 || now - guest.heard > kSilenceOfAStoppedGuest;
    return names.contains(guest.view.name) || (has_stopped && !guest.unended && !guest.held);
  });
  std::set<std::string> orphans;
  for (const Departed& guest : departed_) {
    if (guest.runs_on()) orphans.insert(guest.view.name);
  }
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
