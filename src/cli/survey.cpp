#include "cli/survey.h"

#include <algorithm>
#include <map>
#include <optional>

#include "base/default_paths.h"
#include "base/errors.h"
#include "cli/reading.h"
#include "cli/vm_listing.h"
#include "control/control.h"
#include "monitor/describe.h"
#include "monitor/host_clock.h"
#include "platform/owner_lock.h"
#include "transport/regions.h"

namespace cotime::cli {
namespace {

namespace fs = std::filesystem;
using nlohmann::json;
using transport::GuestRegion;

template <class Region>
std::optional<platform::Mapping> try_mapping(const fs::path& path, json& facts) {
  facts["path"] = path.string();
  facts["exists"] = fs::exists(path);
  try {
    auto mapping = transport::map_region<Region>(path, platform::Access::kRead);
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
std::string reference_state(const std::vector<platform::Mapping>& mappings) {
  std::map<records::ReferenceState, int> votes;
  for (const platform::Mapping& mapping : mappings) {
    if (const auto host = mapping.as<GuestRegion>().host.read()) ++votes[host->reference];
  }
  const auto most = std::ranges::max_element(votes, {}, [](const auto& vote) { return vote.second; });
  return most == votes.end() ? "unknown" : std::string(monitor::name(most->first));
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
  const std::vector<std::string> names = transport::guest_names(regions);
  json host{{"side", "host"}, {"regions", regions.string()}, {"guests", json::array()}};
  static_cast<void>(try_mapping<transport::RingRegion>(transport::ring_path(regions), host["ring"]));

  json& guests = host["guests"];
  std::vector<platform::Mapping> mappings;
  std::vector<std::size_t> rows;  // Of each mapping's guest.
  std::vector<monitor::Probe> probes;
  for (const std::string& name : names) {
    guests.push_back({{"name", name}, {"status", "unusable"}, {"synced", false}});
    auto mapping = try_mapping<GuestRegion>(transport::guest_path(regions, name), guests.back()["region"]);
    if (!mapping) continue;
    probes.push_back(monitor::agent_probe(name, mapping->as<GuestRegion>()));
    probes.push_back(monitor::daemon_probe(name, mapping->as<GuestRegion>()));
    mappings.push_back(std::move(*mapping));
    rows.push_back(guests.size() - 1);
  }

  const std::vector<bool> alive = heartbeats.check(probes);
  monitor::SystemClockCopies host_clock;
  bool serving = mappings.empty();  // With nobody to serve, a daemon that runs is all that can be asked.
  for (std::size_t i = 0; i < mappings.size(); ++i) {
    json& guest = guests[rows[i]];
    const auto& region = mappings[i].as<GuestRegion>();
    guest.update(
        monitor::describe(monitor::condition_of(region, alive[2 * i], monitor::reference_now(region))));
    host_clock.add(region);
    guest["served"] = static_cast<bool>(alive[2 * i + 1]);
    serving = serving || alive[2 * i + 1];
  }
  if (const auto standing = host_clock.standing()) host["host_clock"] = monitor::describe(*standing);
  vms.add_to(guests);
  const fs::path lock = transport::daemon_lock_path(regions);
  const auto pid = fs::exists(lock) ? platform::owner_of(lock) : std::nullopt;
  host["daemon"] = {{"pid", pid ? json(*pid) : json()},
                    {"serving", pid && serving},
                    {"reference", pid && serving ? reference_state(mappings) : "unknown"}};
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
  const bool clock_chosen = command.given("--clock") || clock_ != kDefaultClockPage;
  return command.given("--regions") || (!clock_chosen && !fs::exists(clock_) && fs::exists(regions_));
}

json Subject::survey(const Command& command) {
  return is_host(command) ? survey_host(regions_, heartbeats_) : survey_guest(clock_);
}

}  // namespace cotime::cli
