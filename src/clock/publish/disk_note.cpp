#include "clock/publish/disk_note.h"

#include <fcntl.h>
#include <linux/openat2.h>
#include <sys/syscall.h>

#include <algorithm>
#include <sstream>
#include <string>
#include <utility>
#include <vector>

#include "common/platform/file_facts.h"
#include "common/platform/held_folder.h"
#include "protocol/transport/identity.h"

namespace cotime::clock {
namespace {

namespace fs = std::filesystem;
using std::chrono::steady_clock;

// A third of the time in which a guest must be SYNCED.
constexpr std::chrono::seconds kDiskPatience{1};

// Guests that are processes may share a state folder, so the note lists several numbers, newest first.
constexpr std::size_t kMostNumbers = 256;

std::vector<std::uint64_t> numbers_in(const fs::path& file) try {
  constexpr std::size_t kLongestLine = 21;
  std::vector<std::uint64_t> numbers;
  std::istringstream note{platform::read_in_held_folder(file, kMostNumbers * kLongestLine)};
  for (std::uint64_t number = 0; numbers.size() < kMostNumbers && note >> number;) numbers.push_back(number);
  return numbers;
} catch (const std::runtime_error&) {
  return {};
}

bool names(const fs::path& file, std::uint64_t number, std::uint64_t signature) {
  return std::ranges::any_of(numbers_in(file),
                             [=](auto each) { return each == number || each == number + signature; });
}

// If two agents add at once and one is lost, its next look adds it again.
void add(const fs::path& file, std::uint64_t number) {
  std::vector<std::uint64_t> numbers = numbers_in(file);
  if (std::ranges::count(numbers, number) > 0) return;
  numbers.insert(numbers.begin(), number);
  numbers.resize(std::min(numbers.size(), kMostNumbers));
  std::string note;
  for (const std::uint64_t each : numbers) note += std::to_string(each) + '\n';
  platform::write_in_held_folder(file, note);
}

// The calibration store takes a folder that is there for one that has been flushed.
void make_folder_for(const fs::path& file) {
  platform::create_folders(fs::absolute(file).parent_path(), [](const fs::path& parent) {
    ::fsync(platform::Descriptor::open(parent, O_RDONLY | O_DIRECTORY).get());
  });
}

// 0 if the kernel would have to ask the disk. It costs a tenth of a detached look.
std::uint64_t cached_imprint(const fs::path& path) {
  const open_how how{.flags = O_PATH | O_CLOEXEC, .resolve = RESOLVE_CACHED};
  const platform::Descriptor file{
      static_cast<int>(::syscall(SYS_openat2, AT_FDCWD, path.c_str(), &how, sizeof how))};
  return platform::imprint_of(platform::cached_facts_of("", AT_EMPTY_PATH, file.get()));
}

}  // namespace

DiskNote::DiskNote(const fs::path& folder, const std::string& guest, const char* file)
    : file_(folder.empty() ? folder : folder / file),
      signature_(guest.empty() ? 0 : transport::identity_of(guest)) {}

DiskNote::~DiskNote() { copy_.is_busy(overdue_ - steady_clock::now()); }

void DiskNote::ask(std::uint64_t number) {
  if (file_.empty()) return;
  asked_ = platform::run_detached(
      [file = file_, number, signature = signature_] { return names(file, number, signature); });
  platform::Patience{kDiskPatience}.wait_for(asked_);
}

std::optional<bool> DiskNote::answer() {
  if (platform::is_ready(asked_)) answer_ = asked_.get();
  return file_.empty() ? false : answer_;
}

void DiskNote::keep(std::uint64_t number) {
  if (file_.empty() || copy_.is_busy() || (copy_.stored == number && steady_clock::now() < overdue_)) return;
  // Two changes in one tick of the kernel's can leave one imprint, so it must have stood through two
  // attempts.
  const std::uint64_t imprint = cached_imprint(file_);
  if (copy_.stored == number && imprint != 0 && imprints_ == std::array{imprint, imprint}) return;
  imprints_ = {imprints_[1], imprint};
  // The first note cannot wait for the calibration store to make the folder.
  const bool first =
      std::exchange(overdue_, steady_clock::now() + kDiskPatience) == steady_clock::time_point{};
  copy_.stored.reset();
  copy_.keep(number, [file = file_, line = number + signature_, first] {
    if (first) make_folder_for(file);
    add(file, line);
  });
}

}  // namespace cotime::clock
