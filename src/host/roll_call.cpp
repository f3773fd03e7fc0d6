#include "host/roll_call.h"

#include <sys/stat.h>

#include <array>

#include "regions/regions.h"

namespace cotime::host {
namespace {

using nlohmann::json;

constexpr std::size_t kMostBytesInARoll = transport::kMaxGuests * 256;
constexpr const char* kKeeper = "/keeper";  // No guest has such a name.

}  // namespace

std::uint64_t RollCall::last_daemon() const {
  struct stat facts{};
  return ::lstat((regions_ / "timescale").c_str(), &facts) == 0 ? facts.st_ino : 0;
}

void RollCall::clear_if_overtaken() try {
  const std::uint64_t keeper = json::parse(file_.read(kMostBytesInARoll).text).at(kKeeper).at(0);
  if (keeper == 0) return;
  if (const std::uint64_t last = last_daemon(); last != 0 && last != keeper) return keep({}, {});
  // Until its first look the roll names no keeper, or this daemon's death would pass for an earlier release.
  if (const Guests guests = recall(); !guests.empty()) write(guests, guests.begin()->second.utc, 0);
} catch (const std::exception&) {
  return;
}

RollCall::Guests RollCall::recall() const try {
  const auto [text, utc] = file_.read(kMostBytesInARoll);
  Guests guests;
  for (const auto& [name, next] :
       json::parse(text).get<std::map<std::string, std::array<std::uint64_t, 2>>>()) {
    if (regions::is_guest_name(name)) guests[name] = {{next[0], true, next[1]}, utc};
  }
  return guests;
} catch (const std::exception&) {
  return {};
}

void RollCall::keep(const Guests& guests, Nanos utc) { write(guests, utc, last_daemon()); }

// The date is the file's own, since a write would make the daemon go through its folder again.
void RollCall::write(const Guests& guests, Nanos utc, std::uint64_t keeper) try {
  json roll = json::object();
  if (!guests.empty()) roll[kKeeper] = {keeper, 0};
  for (const auto& [name, last] : guests) roll[name] = {last.next.boot, last.next.number};
  const platform::Descriptor file = file_.write(roll.dump());
  const timespec date{utc / std::chrono::seconds{1}, (utc % std::chrono::seconds{1}).count()};
  ::futimens(file.get(), std::array{date, date}.data());
} catch (const std::exception&) {
  return;
}

}  // namespace cotime::host
