#include "agent/identity.h"

#include <fcntl.h>

#include "common/platform/detached.h"
#include "common/platform/held_folder.h"
#include "common/platform/machine.h"
#include "storage/store/database.h"

namespace cotime::guest {
namespace {

namespace fs = std::filesystem;

// Empty if there is none. A line that a power cut has torn has no end.
std::optional<std::string> name_in(const fs::path& file) try {
  constexpr std::size_t kLongestLine = 256;
  const std::string line = platform::read_in_held_folder(file, kLongestLine);
  return line.ends_with('\n') ? std::optional{line.substr(0, line.size() - 1)} : std::nullopt;
} catch (const std::runtime_error&) {
  return std::nullopt;
}

// If it throws, the calibration store says what is wrong with the disk.
void keep_name_in(const fs::path& file, const std::string& name) {
  store::create_durable_folder(file.parent_path());
  platform::write_in_held_folder(file, name + '\n');
  platform::in_held_folder(file, [](const fs::path& held) {
    ::fsync(platform::Descriptor::open(held, O_RDONLY | O_NOFOLLOW | O_NONBLOCK).get());
    store::flush_folder_and_its_name(held.parent_path());
  });
}

}  // namespace

std::string default_identity(const fs::path& state, const fs::path& root) {
  std::string present = platform::machine_id(root);
  if (!present.starts_with(platform::kHostNamePrefix)) return present;
  const fs::path file = fs::absolute(state) / "identity";
  const auto kept = platform::Patience{std::chrono::seconds{1}}.await(
      platform::run_detached([file] { return name_in(file); }));
  if (kept && !*kept)
    static_cast<void>(platform::run_detached([file, present] { keep_name_in(file, present); }));
  return kept.value_or(present).value_or(present);
}

}  // namespace cotime::guest
