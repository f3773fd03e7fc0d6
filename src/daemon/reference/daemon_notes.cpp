#include "daemon/reference/daemon_notes.h"

#include <unistd.h>

#include "common/base/errors.h"
#include "common/platform/mapping.h"
#include "protocol/regions/regions.h"

namespace cotime::host {
namespace {

std::shared_ptr<DaemonNotes> map_notes(const platform::Descriptor& file, const std::filesystem::path& path) {
  const auto mapping =
      std::make_shared<platform::Mapping>(file, path, platform::Access::kWrite, sizeof(DaemonNotes));
  return {mapping, &mapping->as<DaemonNotes>()};
}

// A standby of another release may still be using them.
void discard_notes(const std::filesystem::path& path) {
  try {
    constexpr std::uint64_t kNoTerms = 0;
    [[maybe_unused]] const ssize_t written =
        ::pwrite(regions::open_entry(path, platform::Access::kWrite).get(), &kNoTerms, sizeof kNoTerms,
                 offsetof(records::Duty, terms));
  } catch (const std::runtime_error&) {  // NOLINT(bugprone-empty-catch): no standby can have such a file.
  }
  regions::remove_entry(path);
}

}  // namespace

std::shared_ptr<DaemonNotes> open_notes(const std::filesystem::path& folder, std::uint64_t boot) {
  const std::uint64_t key = boot + kNotesLayout;
  const std::filesystem::path path = regions::notes_path(folder);
  for (const bool afresh : {false, true}) {
    try {
      if (afresh) {
        discard_notes(path);
        regions::create_entry(path, {reinterpret_cast<const char*>(&key), sizeof key}, sizeof(DaemonNotes),
                              0600);
      }
      auto notes = map_notes(regions::open_entry(path, platform::Access::kWrite), path);
      if (notes->duty.key == key) return notes;
    } catch (const std::runtime_error&) {
      continue;
    }
  }
  return std::make_shared<DaemonNotes>();
}

std::shared_ptr<DaemonNotes> join_notes(const platform::Descriptor& file, const std::filesystem::path& folder,
                                        std::uint64_t terms) {
  auto notes = map_notes(file, regions::notes_path(folder));
  if (notes->duty.terms != terms)
    throw BadInput(regions::notes_path(folder).string() + " is not as the daemon has said");
  return notes;
}

}  // namespace cotime::host
