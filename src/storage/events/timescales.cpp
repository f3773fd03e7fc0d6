#include "storage/events/timescales.h"

#include <algorithm>

#include "clock/page/epoch.h"

namespace cotime::events {
namespace {

// An agent's dropout is logged at the first poll on the next timescale, so few are ever needed.
constexpr std::size_t kMostTimescales = 8;

Int128 uptime_at(const Moment& now) { return Int128{now.utc.count()} - now.boot.utc.count(); }

}  // namespace

Timescales::Timescales(const nlohmann::json& described) {
  try {
    described.get_to(origins_);
  } catch (const nlohmann::json::exception&) {
    origins_.clear();
  }
}

void Timescales::note(const Moment& now) {
  if (!now.reference) return;
  const Nanos at_boot = clamped(ns(*now.reference) - uptime_at(now));
  const auto known = std::ranges::find(origins_, now.timescale, &Origin::timescale);
  if (known == origins_.end()) {
    if (origins_.size() >= kMostTimescales) origins_.erase(origins_.begin());
    origins_.push_back({now.timescale, now.boot.id, at_boot.count()});
  } else if (const Nanos moved = clamped(Int128{at_boot.count()} - known->at_boot_ns);
             moved > kDatingError / 2 || moved < -kDatingError / 2) {
    known->at_boot_ns = at_boot.count();
  }
}

std::optional<HostTime> Timescales::time_on(std::uint64_t epoch, const Moment& now) const {
  const auto origin = std::ranges::find_if(origins_, [&](const Origin& one) {
    return one.boot == now.boot.id && clock::names_timescale(epoch, one.timescale);
  });
  if (origin == origins_.end()) return std::nullopt;
  return HostTime{clamped(origin->at_boot_ns + uptime_at(now))};
}

nlohmann::json Timescales::describe() const { return origins_; }

}  // namespace cotime::events
