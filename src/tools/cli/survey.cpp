#include "tools/cli/survey.h"

#include <cotime.h>
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <map>
#include <optional>
#include <utility>

#include "common/base/default_paths.h"
#include "common/base/errors.h"
#include "common/control/control.h"
#include "common/platform/procfs.h"
#include "library/api/quality.h"
#include "library/api/translator.h"
#include "monitor/describe.h"
#include "monitor/orphan_note.h"
#include "monitor/standby.h"
#include "protocol/regions/ownership.h"
#include "protocol/regions/predecessors.h"
#include "protocol/regions/regions.h"
#include "tools/cli/reading.h"
#include "tools/cli/vm_listing.h"

namespace cotime::cli {
namespace {

namespace fs = std::filesystem;
using nlohmann::json;
using transport::GuestRegion;

template <class Region>
std::optional<platform::Mapping> try_mapping(const fs::path& path, json& facts) {
  facts["path"] = path.string();
  facts["exists"] = exists(fs::symlink_status(path));
  try {
    auto mapping = regions::map_region<Region>(path, platform::Access::kRead);
    facts["open_to_all"] = (fs::status(path).permissions() & fs::perms::others_write) != fs::perms::none;
    return mapping;
  } catch (const std::system_error& error) {
    if (error.code() == std::errc::permission_denied) throw;  // That says nothing about the region.
    facts["problem"] = error.what();
  } catch (const BadInput& error) {
    facts["problem"] = error.what();
  }
  return std::nullopt;
}

// A guest can forge the daemon's record in its own region, so the regions vote.
json elect_daemon(bool serving, const std::vector<monitor::NamedRegion>& regions) {
  std::map<json, int> votes{{monitor::describe_daemon(serving, std::nullopt), 0}};
  for (const auto& guest : regions) {
    if (const auto host = guest.region->host.read()) ++votes[monitor::describe_daemon(serving, host)];
  }
  return std::ranges::max_element(votes, {}, [](const auto& vote) { return vote.second; })->first;
}

json describe_standby(const monitor::Standby& standby) {
  json facts{{"state", name(standby.state)},
             {"pid", standby.pid ? json(*standby.pid) : json()},
             {"guests", standby.pid ? standby.duty.standby_guests : 0}};
  if (standby.pid) facts["shortfalls"] = monitor::shortfall_names(standby.duty.standby_shortfalls);
  if (standby.pid && standby.state == monitor::StandbyState::kSilent)
    facts["activity"] = platform::activity_of(*standby.pid, "cotime-host");
  return facts;
}

// The regions show that `served` of them are served, but not by which of the two.
void add_servers(json& host, const fs::path& folder, std::optional<pid_t> pid,
                 const std::vector<monitor::NamedRegion>& regions, std::size_t served) {
  const monitor::Standby standby = monitor::probe_standby(folder, pid, served);
  const bool serves_one = pid && served > 0 && !standby.in_charge;
  const std::string activity = pid && !serves_one ? platform::activity_of(*pid, "cotime-host") : "";
  // With nobody to serve, a daemon that runs is all that can be asked.
  const bool has_nobody = !standby.in_charge && (regions.empty() || monitor::are_all_refused(folder));
  const bool serving =
      serves_one || (pid && has_nobody && activity != "stopped" && activity != "waits_for_cpu");
  json& daemon = host["daemon"] = elect_daemon(serving, regions);
  daemon["pid"] = pid ? json(*pid) : json();
  if (pid && !serving) daemon["activity"] = activity;
  host["standby"] = describe_standby(standby);
  host["served_by"] = serving ? json("daemon") : json();
  if (!standby.in_charge) return;
  daemon["reference"] = monitor::name(standby.duty.reference);
  // A fault of the reference lasts until a daemon is back.
  if (standby.duty.reference == records::ReferenceState::kFine) host["served_by"] = "standby";
}

// A guest can forge its translation too, so the copy with the median offset stands for all.
void add_host_clock(json& host, const std::vector<monitor::NamedRegion>& regions) {
  std::multimap<Nanos, std::pair<cotime_standing, records::SourceQuality>> copies;
  for (const auto& guest : regions) {
    const auto translation = guest.region->translations.latest();
    const auto now = monitor::reference_now(*guest.region);
    if (translation && now)
      copies.emplace(translation->segment.offset,
                     std::pair{clock::standing_at(*translation, *now), translation->quality});
  }
  if (copies.empty()) return;
  const auto& [standing, quality] = std::next(copies.begin(), std::ssize(copies) / 2)->second;
  host["host_clock"] = monitor::describe(standing);
  host["host_clock"]["quality"] = monitor::describe(clock::quality_of(standing, quality));
}

// An agent under this kernel holds a lock on its files, and the kernel knows why it is silent.
void add_activity(json& guest, const fs::path& locked) try {
  if (guest.at("status") != "stale") return;
  if (const auto pid = regions::owner_of_entry(locked))
    guest["activity"] = platform::activity_of(*pid, "cotime-guest");
} catch (const std::system_error&) {
  return;  // The doctor then names every cause that there could be.
}

void add_orphans(json& guests, const std::set<std::string>& names) {
  for (const std::string& name : names) {
    if (std::ranges::none_of(guests, [&](const json& guest) { return guest.at("name") == name; }))
      guests.push_back({{"name", name}, {"vm", name}, {"status", "no region"}, {"synced", false}});
  }
}

// The agent speaks of the page that it writes, and the reading of the one that applications find.
void defer_to_reading(json& guest) {
  const json reading = guest.value("reading", json{{"status", "unusable"}});
  guest["synced"] = reading.at("status") == "SYNCED";
  guest["holdover_margin_ns"] = reading.value("holdover_margin_ns", std::int64_t{0});
  if (reading.contains("host_clock")) guest["host_clock"] = reading.at("host_clock");
  if (!guest.contains("error_ns") || guest.at("synced") == true) return;
  guest["status"] = reading.at("status");
  guest["error_ns"] = reading.value("error_ns", kUnbounded.count());
}

}  // namespace

json survey_host(const fs::path& regions, monitor::Heartbeats& heartbeats) {
  VmListing vms(regions);
  const std::vector<std::string> names = regions::guest_names(regions);
  json host{{"side", "host"}, {"regions", regions.string()}, {"guests", json::array()}};
  static_cast<void>(try_mapping<transport::RingRegion>(regions::ring_path(regions), host["ring"]));

  json& guests = host["guests"];
  std::vector<platform::Mapping> mappings;
  std::vector<std::size_t> rows;  // Of each mapping's guest.
  std::vector<monitor::NamedRegion> mapped;
  for (const std::string& name : names) {
    guests.push_back({{"name", name}, {"status", "unusable"}, {"synced", false}});
    auto mapping = try_mapping<GuestRegion>(regions::guest_path(regions, name), guests.back()["region"]);
    if (!mapping) continue;
    mapped.push_back({name, &mapping->as<GuestRegion>()});
    mappings.push_back(std::move(*mapping));
    rows.push_back(guests.size() - 1);
  }

  const std::optional<pid_t> pid = regions::owner_of_entry(regions::daemon_lock_path(regions));
  const std::vector<bool> served =
      pid || regions::standby_of(regions) ? monitor::are_served(mapped) : std::vector<bool>(mapped.size());
  const std::vector<monitor::Condition> conditions = heartbeats.conditions(mapped);
  for (std::size_t i = 0; i < mapped.size(); ++i) {
    json& guest = guests[rows[i]];
    if (mappings[i].replaced()) {
      guest["region"]["problem"] = mappings[i].path().string() + " has just been cut short or replaced";
      continue;
    }
    guest.update(monitor::describe(conditions[i]));
    guest["served"] = served[i];
    add_activity(guest, mappings[i].path());
  }
  add_host_clock(host, mapped);
  vms.add_to(guests);
  if (pid) add_orphans(guests, monitor::noted_orphans(regions));
  add_orphans(
      guests,
      regions::find_strays(regions, regions::Record::kPrune).guests);  // A later daemon has never had those.
  add_servers(host, regions, pid, mapped, std::ranges::count(served, true));
  return host;
}

json survey_guest(const fs::path& clock) {
  json guest{{"side", "guest"}, {"clock", clock.string()}};
  try {
    guest.update(control::call(clock, {{"command", "status"}}));
    guest["chrony"] = control::call(clock, {{"command", "chrony"}});
  } catch (const control::Unreachable& error) {
    guest["status"] = fs::exists(clock) ? "stale" : "absent";
    guest["agent_problem"] = error.what();
  }
  add_activity(guest, fs::path(clock) += ".lock");
  try {
    guest["reading"] = take_reading(clock);
  } catch (const std::runtime_error& error) {
    guest["page_problem"] = error.what();
  }
  defer_to_reading(guest);
  return guest;
}

bool Subject::is_host(const Command& command) const {
  if (command.given("--regions") && command.given("--clock"))
    throw BadInput("give --regions for a host or --clock for a guest, not both");
  if (command.given("--regions")) return true;
  if (command.given("--clock") || clock_ != kDefaultClockPage || !fs::exists(regions_)) return false;
  if (!fs::exists(clock_)) return true;

  if (::access(regions_.c_str(), R_OK) == 0 && regions::guest_names(regions_).empty()) return false;
  // Only root and the daemon's user can read the guests' regions.
  const bool host = !prefers_guest_ && ::access(regions_.c_str(), W_OK) == 0;
  if (std::exchange(has_named_other_side_, true)) return host;
  if (host) {
    fmt::print(stderr, "This covers the host. For this machine's own clock, give --clock {}\n",
               clock_.string());
  } else {
    fmt::print(stderr, "This leaves out the host's other guests. For them, give --regions {} as root\n",
               regions_.string());
  }
  return host;
}

json Subject::survey(const Command& command) {
  return is_host(command) ? survey_host(regions_, heartbeats_) : survey_guest(clock_);
}

}  // namespace cotime::cli
