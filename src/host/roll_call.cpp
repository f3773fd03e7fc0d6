#include "host/roll_call.h"

#include <sys/stat.h>
#include <unistd.h>

#include <array>

#include "platform/file_facts.h"
#include "transport/entries.h"
#include "transport/regions.h"

namespace cotime::host {

using nlohmann::json;

RollCall::Guests RollCall::recall() const try {
  constexpr std::size_t kMostBytes = transport::kMaxGuests * 256;
  const platform::Descriptor file = transport::open_entry(path_, platform::Access::kRead);
  std::string text(kMostBytes, '\0');
  text.resize(static_cast<std::size_t>(std::max<ssize_t>(::read(file.get(), text.data(), text.size()), 0)));
  const timespec date = platform::facts_of(file).st_mtim;
  const Nanos utc = std::chrono::seconds{date.tv_sec} + Nanos{date.tv_nsec};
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
  const std::string text = roll.dump();
  if (transport::create_entry(path_, text, text.size(), S_IRUSR | S_IWUSR)) kept_ = text;
  const platform::Descriptor file = transport::open_entry(path_, platform::Access::kWrite);
  if (text != kept_ && ::write(file.get(), text.data(), text.size()) == std::ssize(text) &&
      ::ftruncate(file.get(), std::ssize(text)) == 0)
    kept_ = text;
  const timespec date{utc / std::chrono::seconds{1}, (utc % std::chrono::seconds{1}).count()};
  ::futimens(file.get(), std::array{date, date}.data());
} catch (const std::exception&) {
  kept_.clear();
}

}  // namespace cotime::host
