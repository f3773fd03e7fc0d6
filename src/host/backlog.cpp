#include "host/backlog.h"

#include <algorithm>
#include <sstream>

#include "regions/regions.h"

namespace cotime::host {
namespace {

using monitor::Incident;
using nlohmann::json;

// For each guest, as in the event writer. The gaps in the numbers tell of older ones.
constexpr std::size_t kMostIncidents = 128;
constexpr std::size_t kMostBytesForAnIncident = 256;

}  // namespace

Backlog::Backlog(const std::filesystem::path& regions) : file_(regions / "unlogged") {
  try {
    json left;
    // A daemon that dies in a rewrite leaves the end of the old text behind the new, where this stops.
    std::istringstream(file_.read(transport::kMaxGuests * kMostIncidents * kMostBytesForAnIncident).text) >>
        left;
    for (const auto& [guest, lines] : left.items()) {
      if (!regions::is_guest_name(guest)) continue;
      for (const json& line : lines) {
        if (const auto incident = monitor::incident_in(line)) add(guest, {*incident});
      }
    }
  } catch (const std::exception&) {
    return;  // No daemon has left one.
  }
}

void Backlog::add(const std::string& guest, const std::vector<Incident>& incidents) {
  for (Incident incident : incidents) {
    incident.missed = 0;  // It may have been counted without the log, and readers count the gaps themselves.
    std::vector<Incident>& waiting = guests_[guest];
    const auto known = std::ranges::find(waiting, incident.key, &Incident::key);
    (known == waiting.end() ? waiting.emplace_back() : *known) = std::move(incident);
    if (waiting.size() > kMostIncidents) waiting.erase(waiting.begin());
    changed_ = true;
  }
}

void Backlog::keep() try {
  if (!changed_) return;
  json all = json::object();
  for (const auto& [guest, incidents] : guests_) {
    for (const Incident& incident : incidents) all[guest].push_back(describe(incident));
  }
  file_.write(all.dump());
  changed_ = false;
} catch (const std::exception&) {
  return;  // The incidents still wait in memory.
}

std::vector<Incident> news_to(const std::vector<Incident>& logged, std::vector<Incident> waiting) {
  std::erase_if(waiting, [&](const Incident& incident) {
    const auto known = std::ranges::find(logged, incident.key, &Incident::key);
    if (incident.cause == monitor::kWithdrawn)
      return known == logged.end() || known->length != incident.length;
    if (known == logged.end()) return false;
    return known->length || (!incident.length && known->cause == incident.cause);
  });
  return waiting;
}

}  // namespace cotime::host
