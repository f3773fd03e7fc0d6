#include "publish/boot_note.h"

#include <fstream>

#include "monitor/detached.h"

namespace cotime::clock {
namespace {

namespace fs = std::filesystem;
using std::chrono::steady_clock;

// A third of the time in which a guest must be SYNCED.
constexpr std::chrono::seconds kDiskPatience{1};

bool names(const fs::path& file, std::uint64_t boot) {
  std::uint64_t noted = 0;
  return (std::ifstream{file} >> noted) && noted == boot;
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
  writing_ = monitor::run_detached([file = file_, boot = boot_] {
    return names(file, boot) || (std::ofstream{file} << boot << '\n').flush().good();
  });
}

}  // namespace cotime::clock
