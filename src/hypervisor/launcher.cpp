#include "hypervisor/launcher.h"

#include <syslog.h>

#include <algorithm>
#include <atomic>
#include <cctype>
#include <span>
#include <tuple>

#include "common/platform/scheduling.h"
#include "common/platform/stable_counter.h"
#include "hypervisor/alias.h"
#include "hypervisor/alias_lock.h"
#include "hypervisor/marking.h"
#include "hypervisor/qualification.h"
#include "hypervisor/region_files.h"
#include "protocol/records/claim.h"
#include "protocol/regions/ownership.h"
#include "protocol/regions/repair.h"
#include "protocol/regions/replacement.h"
#include "protocol/transport/identity.h"

namespace cotime::vm {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

// Only root's launches take that lock. Each may look through every process, and all of a host's VMs may start
// at once.
constexpr Nanos kNamingPatience = 60s;

bool is_launched(const Places& places, const fs::path& region) {
  return std::ranges::any_of(launches_by_uuid(places),
                             [&](const auto& launch) { return launch.second.region == region; });
}

// No process has it open, and no other VM is about to.
bool is_free(const Places& places, const fs::path& region) {
  return !is_launched(places, region) && users_of(region).empty();
}

// A daemon that dies before QEMU has started tells no hook, and nor does its successor. The same goes for the
// watcher of `cotime launch`, at any time.
void end_abandoned_launches(const Places& places) {
  auto orphans = launches_by_uuid(places);
  std::erase_if(orphans,
                [](const auto& launch) { return launch.second.ran || is_alive(launch.second.starter); });
  if (orphans.empty()) return;
  const RegionUsers users = users_of_regions();
  if (!users.unseen.empty()) return;
  for (const auto& [uuid, record] : orphans) {
    // An earlier release's record has no device, and a VM with a blank one has no region to keep open.
    const auto is_its_region = [&record](const auto& used) { return used.first.second == record.inode; };
    const bool blank = record.guest.empty() && !record.trouble.empty();
    const bool unknown = record.inode == 0 && !users_of(record.region).empty();
    if (blank || unknown || std::ranges::any_of(users.known, is_its_region)) continue;
    unlock_alias(places, record.alias, uuid);
    end_launch(places, uuid);
  }
}

// Waits until the folder's daemon has done that, if one runs.
void await_daemon(const fs::path& folder, const std::function<bool()>& has_come) {
  if (!regions::daemon_of(folder)) return;
  for (auto waited = 0ms; waited < 1s && !has_come(); ++waited) platform::sleep_for(1ms);
}

void mark_and_vouch(transport::GuestRegion& region, const fs::path& folder, const Terms& terms,
                    const Places& places) {
  // A marker carries the host's time only in a region that a daemon has served. One without it is safe too.
  await_daemon(folder, [&] { return region.host_status.timescale != 0; });
  {
    const regions::FolderLock turn(folder);
    mark_region(region.host_status, folder);
  }
  vouch(region, terms, places);
}

// The daemon serves the region meanwhile, and would take a missing header or signal for damage.
void wipe(transport::GuestRegion& region, const fs::path& path) {
  constexpr std::size_t kWord = sizeof(std::uint64_t);
  const std::span words{reinterpret_cast<std::atomic<std::uint64_t>*>(&region), sizeof region / kWord};
  for (std::size_t at = records::kClaimOffset / kWord; at < words.size(); ++at)
    words[at] = at == records::kHostStatusOffset / kWord ? records::Signal::kFresh : 0;
  region.header.home_folder = regions::identity_of_folder(path.parent_path());
  region.header.home_file = transport::identity_of(path.filename().string());
}

}  // namespace

void vouch(transport::GuestRegion& region, const Terms& terms, const Places& places) {
  records::Launch launch{.pauses_are_marked = terms.vouched ? 1U : 0U,
                         .may_change_epoch = terms.may_change_epoch ? 1U : 0U};
  if (terms.vouched) apply_pass(launch, terms.rate, places);
  region.launch.write(launch);
}

std::string Launcher::attempt(const std::function<void()>& step) const {
  try {
    step();
    return "";
  } catch (const std::exception& error) {
    ::syslog(LOG_ERR, "VM %s: %s", machine_.name.c_str(), error.what());
    return error.what();
  }
}

// The VM's name, if a region may have it and it is free. Otherwise as much of the UUID is added as it takes.
std::string Launcher::guest_name() const {
  constexpr std::size_t kLongest = 64;
  constexpr std::size_t kUuidDigits = 8;
  std::string name = machine_.name.substr(0, kLongest);
  std::ranges::replace_if(
      name, [](char c) { return std::isalnum(static_cast<unsigned char>(c)) == 0 && c != '.' && c != '-'; },
      '_');
  std::vector<std::string> choices;
  if (name == machine_.name) choices.push_back(name);
  for (const std::string& suffix : {machine_.uuid.substr(0, kUuidDigits), machine_.uuid})
    choices.push_back(name.substr(0, kLongest - suffix.size() - 1) + "-" + suffix);
  for (const std::string& choice : choices) {
    if (is_free(places_, regions::guest_path(machine_.regions, choice))) return choice;
  }
  throw std::runtime_error("other guests have every name that its region could have");
}

void Launcher::remove_provisioned() const {
  if (fs::exists(machine_.provisioned) && is_free(places_, machine_.provisioned))
    regions::remove_region(machine_.provisioned);
}

// Until the record is written, the name looks free to the launch of another VM.
std::string Launcher::claim_region(LaunchRecord& record) const {
  const auto turn = turn_among_launches(places_);
  turn.require_turn();
  attempt([&] { end_abandoned_launches(places_); });
  remove_provisioned();
  std::string guest = guest_name();
  record.region = regions::guest_path(machine_.regions, guest);
  attempt([&] { write_launch(places_, machine_.uuid, record); });
  regions::remove_region(record.region);
  make_region(record.region, machine_.devices.carrier);
  return guest;
}

void Launcher::provide_region(LaunchRecord& record, const Terms& terms) const {
  regions::require_honest_path(machine_.regions);
  const std::string guest = claim_region(record);
  const auto file = regions::open_entry(record.region, platform::Access::kWrite);
  std::tie(record.device, record.inode) = platform::id_of(platform::facts_of(file));
  regions::change_region(file, record.region, [&](transport::GuestRegion& region) {
    mark_and_vouch(region, machine_.regions, terms, places_);
  });
  give_alias(file, record.region, machine_.devices.region);
  record.guest = guest;
  record.vouched = terms.vouched;
  record.rate = terms.rate;
}

void Launcher::provide_ring() const {
  const fs::path ring = regions::ring_path(machine_.regions);
  const auto link = [&] {
    make_ring(ring);
    give_alias(regions::open_entry(ring, platform::Access::kWrite), ring, machine_.devices.ring);
  };
  if (!attempt(link).empty()) attempt([&] { clear_alias(machine_.devices.ring); });
}

std::string doubt_of_host(const TscRate& rate, const Places& places) {
  if (rate.catches_up) return rate.doubt + ", so KVM moves the VM's TSC all the time";
  if (!platform::ClockSourceFiles(places.root / "sys").read().tsc_withdrawn()) return "";
  return "this host's kernel has withdrawn its TSC, so KVM moves the VM's all the time. See the host's dmesg";
}

regions::FolderLock turn_among_launches(const Places& places) {
  return regions::FolderLock(places.running(), kNamingPatience);
}

void end_launch(const Places& places, const std::string& uuid) {
  const auto record = launch_of(uuid, places);
  forget_launch(places, uuid);
  if (record && !record->has_lost_region() && !is_launched(places, record->region))
    regions::remove_region(record->region);
}

void renew_region(const platform::Descriptor& file, const fs::path& path, const Terms& terms,
                  const Places& places) {
  regions::change_region(file, path, [&](transport::GuestRegion& region) {
    wipe(region, path);
    // The daemon may be in the middle of a visit, and keep a date that it took from the loaded region. That
    // visit is over once it has announced itself again.
    await_daemon(path.parent_path(), [&] { return region.host.read().has_value(); });
    region.host_status.before_alarm.store({});
    const bool vouched = terms.vouched && doubt_of_host(terms.rate, places).empty();
    mark_and_vouch(region, path.parent_path(), {vouched, terms.may_change_epoch, terms.rate}, places);
  });
}

}  // namespace cotime::vm
