#include "host/daemon_notes.h"

#include "platform/mapping.h"
#include "regions/entries.h"

namespace cotime::host {

std::shared_ptr<DaemonNotes> open_notes(const std::filesystem::path& folder, std::uint64_t boot, bool stale) {
  constexpr std::uint64_t kLayout = 2;  // Raise it with any change that keeps the size.
  const std::uint64_t key = boot + (kLayout << 32) + sizeof(DaemonNotes);
  const std::filesystem::path path = folder / "daemon.notes";
  for (const bool afresh : {stale, true}) {
    try {
      if (afresh) {
        regions::remove_entry(path);
        regions::create_entry(path, {reinterpret_cast<const char*>(&key), sizeof key}, sizeof(DaemonNotes),
                              0600);
      }
      constexpr auto kWrite = platform::Access::kWrite;
      const auto file = std::make_shared<platform::Mapping>(regions::open_entry(path, kWrite), path, kWrite,
                                                            sizeof(DaemonNotes));
      if (auto& notes = file->as<DaemonNotes>(); notes.key == key) return {file, &notes};
    } catch (const std::runtime_error&) {
      continue;
    }
  }
  return std::make_shared<DaemonNotes>();
}

}  // namespace cotime::host
