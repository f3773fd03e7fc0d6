#include "regions/inquiry.h"

#include <unistd.h>

#include "platform/lease.h"
#include "platform/scheduling.h"
#include "regions/ownership.h"
#include "regions/regions.h"

namespace cotime::regions {
namespace {

namespace fs = std::filesystem;
using platform::Access;

constexpr char kYes = 'y';
constexpr char kNo = 'n';

fs::path inquiry_path(const fs::path& folder, const std::string& guest) {
  return folder / (std::string{kInquiryPrefix} + guest);
}

std::optional<bool> ask_daemon(const fs::path& inquiry) {
  constexpr Nanos kPause = std::chrono::milliseconds{5};
  constexpr Nanos kPatience = std::chrono::seconds{3};
  remove_entry(inquiry);  // A command that was killed may have left one.
  create_entry(inquiry, {}, 0, 0600);
  const platform::Descriptor file = open_entry(inquiry, Access::kRead);
  char answer = 0;
  for (Nanos waited{}; waited < kPatience && ::read(file.get(), &answer, 1) == 0; waited += kPause)
    platform::sleep_for(kPause);
  remove_entry(inquiry);
  return answer == kYes || answer == kNo ? std::optional{answer == kYes} : std::nullopt;
}

}  // namespace

std::optional<bool> is_in_use(const fs::path& folder, const std::string& guest) {
  const auto by_anybody = platform::has_other_openers(open_entry(guest_path(folder, guest), Access::kRead));
  return by_anybody == true && daemon_of(folder) ? ask_daemon(inquiry_path(folder, guest)) : by_anybody;
}

void answer_inquiry(const fs::path& folder, const std::string& guest, std::optional<bool> in_use) try {
  const char answer = !in_use.has_value() ? '?' : *in_use ? kYes : kNo;
  [[maybe_unused]] const auto written =
      ::write(open_entry(inquiry_path(folder, guest), Access::kWrite).get(), &answer, 1);
} catch (const std::runtime_error&) {
  return;
}

}  // namespace cotime::regions
