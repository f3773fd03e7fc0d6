#include "protocol/regions/inquiry.h"

#include <poll.h>
#include <sys/timerfd.h>
#include <unistd.h>

#include <algorithm>

#include "common/base/errors.h"
#include "common/base/kernel_clocks.h"
#include "common/platform/file_facts.h"
#include "common/platform/lease.h"
#include "common/platform/procfs.h"
#include "protocol/regions/ownership.h"
#include "protocol/regions/regions.h"

namespace cotime::regions {
namespace {

namespace fs = std::filesystem;
using platform::Access;

// The answer is the file's length, which takes no room in a full file system.
constexpr off_t kYes = 1;
constexpr off_t kNo = 2;
constexpr off_t kUnknown = 3;
constexpr Nanos kPause = std::chrono::milliseconds{5};

// The time allowed, which runs out between the pauses too. A guest reads no clock of the machine's.
class Patience {
 public:
  explicit Patience(Nanos length) : timer_(::timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC)) {
    const itimerspec once{.it_value = to_timespec(std::max(length, Nanos{1}))};
    if (timer_.get() < 0 || ::timerfd_settime(timer_.get(), 0, &once, nullptr) != 0)
      throw_errno("cannot set a timer");
  }

  // Sleeps for the pause, or until the time has run out.
  [[nodiscard]] bool outlasts(Nanos pause) const {
    pollfd end{.fd = timer_.get(), .events = POLLIN};
    const timespec length = to_timespec(pause);
    return ::ppoll(&end, 1, &length, nullptr) <= 0;
  }

 private:
  platform::Descriptor timer_;
};

fs::path inquiry_path(const fs::path& folder, const std::string& guest) {
  return folder / (std::string{kInquiryPrefix} + guest);
}

std::optional<bool> ask_daemon(const fs::path& inquiry, const Patience& patience) {
  remove_entry(inquiry);  // A command that was killed may have left one.
  create_entry(inquiry, {}, 0, 0600);
  const platform::Descriptor file = open_entry(inquiry, Access::kRead);
  while (platform::facts_of(file).st_size == 0 && patience.outlasts(kPause)) {
  }
  remove_entry(inquiry);
  const off_t answer = platform::facts_of(file).st_size;
  return answer == kYes || answer == kNo ? std::optional{answer == kYes} : std::nullopt;
}

}  // namespace

std::optional<bool> is_in_use(const fs::path& folder, const std::string& guest, Nanos patience,
                              Nanos for_first_answer) {
  std::optional<bool> last;
  const Patience for_all{patience};
  const Patience for_first{std::max(patience, for_first_answer)};
  // Guests that start together all ask through one folder, and one thread of the daemon's.
  for (Nanos pause = kPause;; pause = std::min(2 * pause, patience / 8)) {
    auto answer = platform::has_other_openers(open_entry(guest_path(folder, guest), Access::kRead));
    if (answer == true && (daemon_of(folder) || standby_of(folder)))
      answer = ask_daemon(inquiry_path(folder, guest), last.has_value() ? for_all : for_first);
    if (answer != true) return answer.has_value() ? answer : last;
    last = true;
    if (!for_all.outlasts(pause)) return last;
  }
}

std::vector<std::string> open_inquiries(const fs::path& folder) {
  std::vector<std::string> guests;
  for (const fs::path& entry : platform::entries_of(folder)) {
    const std::string name = entry.filename();
    if (name.starts_with(kInquiryPrefix) && platform::facts_of(entry).st_size == 0)
      guests.push_back(name.substr(kInquiryPrefix.size()));
  }
  return guests;
}

void answer_inquiry(const fs::path& folder, const std::string& guest, std::optional<bool> in_use) try {
  const off_t answer = !in_use.has_value() ? kUnknown : *in_use ? kYes : kNo;
  [[maybe_unused]] const auto written =
      ::ftruncate(open_entry(inquiry_path(folder, guest), Access::kWrite).get(), answer);
} catch (const std::runtime_error&) {
  return;
}

}  // namespace cotime::regions
