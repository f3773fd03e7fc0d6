#include "publish/boot_note.h"

#include <algorithm>
#include <sstream>
#include <string>
#include <vector>

#include "monitor/detached.h"
#include "platform/held_folder.h"

namespace cotime::clock {
namespace {

namespace fs = std::filesystem;
using std::chrono::steady_clock;

// A third of the time in which a guest must be SYNCED.
constexpr std::chrono::seconds kDiskPatience{1};

// Guests that are processes may share a state folder, so the note names several boots, newest first.
constexpr std::size_t kMostBoots = 256;

std::vector<std::uint64_t> boots_in(const fs::path& file) try {
  constexpr std::size_t kLongestLine = 21;
  std::vector<std::uint64_t> boots;
  std::istringstream note{platform::read_in_held_folder(file, kMostBoots * kLongestLine)};
  for (std::uint64_t boot = 0; boots.size() < kMostBoots && note >> boot;) boots.push_back(boot);
  return boots;
} catch (const std::runtime_error&) {
  return {};
}

bool names(const fs::path& file, std::uint64_t boot) { return std::ranges::count(boots_in(file), boot) > 0; }

// If two agents add at once and one is lost, its next look adds it again.
bool add(const fs::path& file, std::uint64_t boot) {
  std::vector<std::uint64_t> boots = boots_in(file);
  boots.insert(boots.begin(), boot);
  boots.resize(std::min(boots.size(), kMostBoots));
  std::string note;
  for (const std::uint64_t each : boots) note += std::to_string(each) + '\n';
  return platform::write_in_held_folder(file, note);
}

}  // namespace

BootNote::BootNote(const fs::path& folder, std::uint64_t boot)
    : file_(folder.empty() ? folder : folder / "last-page"), boot_(boot) {}

BootNote::~BootNote() {
  if (writing_.valid()) writing_.wait_until(overdue_);
}

bool BootNote::may_name_this_boot() const {
  if (file_.empty()) return false;
  auto answer = monitor::run_detached([file = file_, boot = boot_] { return names(file, boot); });
  return !answer.valid() || answer.wait_for(kDiskPatience) != std::future_status::ready || answer.get();
}

// The calibration store makes the folder, and says what is wrong with the disk if this fails.
void BootNote::keep() {
  if (monitor::is_ready(writing_)) written_ = writing_.get();
  if (file_.empty() || writing_.valid() || (written_ && steady_clock::now() < overdue_)) return;
  overdue_ = steady_clock::now() + kDiskPatience;
  writing_ =
      monitor::run_detached([file = file_, boot = boot_] { return names(file, boot) || add(file, boot); });
}

}  // namespace cotime::clock
