#include "regions/inquiry.h"

#include <unistd.h>

#include <algorithm>

#include "platform/file_facts.h"
#include "platform/lease.h"
#include "platform/scheduling.h"
#include "regions/ownership.h"
#include "regions/regions.h"

namespace cotime::regions {
namespace {

namespace fs = std::filesystem;
using platform::Access;
using Steady = std::chrono::steady_clock;

// The answer is the file's length, which takes no room in a full file system.
constexpr off_t kYes = 1;
constexpr off_t kNo = 2;
constexpr off_t kUnknown = 3;
constexpr Nanos kPause = std::chrono::milliseconds{5};

fs::path inquiry_path(const fs::path& folder, const std::string& guest) {
  return folder / (std::string{kInquiryPrefix} + guest);
}

std::optional<bool> ask_daemon(const fs::path& inquiry, Steady::time_point end) {
  remove_entry(inquiry);  // A command that was killed may have left one.
  create_entry(inquiry, {}, 0, 0600);
  const platform::Descriptor file = open_entry(inquiry, Access::kRead);
  while (Steady::now() < end && platform::facts_of(file).st_size == 0) platform::sleep_for(kPause);
  remove_entry(inquiry);
  const off_t answer = platform::facts_of(file).st_size;
  return answer == kYes || answer == kNo ? std::optional{answer == kYes} : std::nullopt;
}

}  // namespace

std::optional<bool> is_in_use(const fs::path& folder, const std::string& guest, Nanos patience,
                              Nanos for_first_answer) {
  std::optional<bool> last;
  const Steady::time_point end = Steady::now() + patience;
  // Guests that start together all ask through one folder, and one thread of the daemon's.
  for (Nanos pause = kPause;; pause *= 2) {
    auto answer = platform::has_other_openers(open_entry(guest_path(folder, guest), Access::kRead));
    if (answer == true && daemon_of(folder)) {
      answer = ask_daemon(inquiry_path(folder, guest),
                          last.has_value() ? end : std::max(end, Steady::now() + for_first_answer));
    }
    if (answer != true) return answer.has_value() ? answer : last;
    last = true;
    const Nanos left = end - Steady::now();
    if (left < kPause) return last;
    platform::sleep_for(std::min(pause, left / 2));
  }
}

void answer_inquiry(const fs::path& folder, const std::string& guest, std::optional<bool> in_use) try {
  const off_t answer = !in_use.has_value() ? kUnknown : *in_use ? kYes : kNo;
  [[maybe_unused]] const auto written =
      ::ftruncate(open_entry(inquiry_path(folder, guest), Access::kWrite).get(), answer);
} catch (const std::runtime_error&) {
  return;
}

}  // namespace cotime::regions
