#include "host/roll_call.h"

#include <sys/stat.h>

#include <array>

#include "transport/regions.h"

namespace cotime::host {

using nlohmann::json;

RollCall::Guests RollCall::recall() const try {
  constexpr std::size_t kMostBytes = transport::kMaxGuests * 256;
  const auto [text, utc] = file_.read(kMostBytes);
  Guests guests;
  for (const auto& [name, next] :
       json::parse(text).get<std::map<std::string, std::array<std::uint64_t, 2>>>()) {
    if (transport::is_guest_name(name)) guests[name] = {{next[0], true, next[1]}, utc};
  }
  return guests;
} catch (const std::exception&) {
  return {};
}

// The date is the file's own, since a write would make the daemon go through its folder again.
void RollCall::keep(const Guests& guests, Nanos utc) try {
  json roll = json::object();
  for (const auto& [name, last] : guests) roll[name] = {last.next.boot, last.next.number};
  const platform::Descriptor file = file_.write(roll.dump());
  const timespec date{utc / std::chrono::seconds{1}, (utc % std::chrono::seconds{1}).count()};
  ::futimens(file.get(), std::array{date, date}.data());
} catch (const std::exception&) {
  return;
}

}  // namespace cotime::host
