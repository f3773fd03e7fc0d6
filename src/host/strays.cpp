#include "host/strays.h"

#include <algorithm>
#include <set>
#include <utility>

#include "transport/layout.h"

namespace cotime::host {
namespace {

// One may have been under way.
constexpr int kReportsOfAStray = 2;
// Several rounds at the slowest rate. The mapping keeps the deleted file's memory until then.
constexpr std::chrono::seconds kSilenceOfAStoppedGuest{5};

std::uint64_t report_in(const GuestView& view) {
  return view.region->as<transport::GuestRegion>().report.checksum();
}

std::set<std::string> names_of(const std::vector<GuestView>& views) {
  std::set<std::string> names;
  for (const GuestView& view : views) names.insert(view.name);
  return names;
}

}  // namespace

void Strays::follow(std::vector<GuestView> present) {
  const auto now = std::chrono::steady_clock::now();
  const std::set<std::string> names = names_of(present);
  const std::scoped_lock lock(mutex_);
  for (GuestView& view : std::exchange(present_, std::move(present))) {
    if (names.contains(view.name) || report_in(view) == 0) continue;
    view.deleted = true;
    departed_.push_back({.view = view, .report = report_in(view), .heard = now});
  }
  for (Departed& guest : departed_) {
    if (const std::uint64_t report = report_in(guest.view); std::exchange(guest.report, report) != report) {
      guest.reports = std::min(guest.reports + 1, kReportsOfAStray);
      guest.heard = now;
    }
  }
  std::erase_if(departed_, [&](const Departed& guest) {
    return names.contains(guest.view.name) || now - guest.heard > kSilenceOfAStoppedGuest;
  });
}

std::vector<GuestView> Strays::added_to(std::vector<GuestView> present) const {
  const std::set<std::string> names = names_of(present);
  const std::scoped_lock lock(mutex_);
  for (const Departed& guest : departed_) {
    if (guest.reports == kReportsOfAStray && !names.contains(guest.view.name)) present.push_back(guest.view);
  }
  return present;
}

}  // namespace cotime::host
