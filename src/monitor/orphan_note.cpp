#include "monitor/orphan_note.h"

#include <sstream>

#include "common/platform/whole_file.h"
#include "protocol/regions/regions.h"

namespace cotime::monitor {

constexpr const char* kOrphanNote = "without-region";

bool note_orphans(const std::filesystem::path& regions, const std::set<std::string>& names) try {
  regions::remove_entry(regions / kOrphanNote);
  std::string text;
  for (const std::string& name : names) text += name + "\n";
  return names.empty() || regions::create_entry(regions / kOrphanNote, text, text.size(), 0600);
} catch (const std::runtime_error&) {
  return false;
}

bool has_orphans(const std::filesystem::path& regions) { return exists(regions / kOrphanNote); }

std::set<std::string> noted_orphans(const std::filesystem::path& regions) try {
  constexpr std::size_t kMostBytes = std::size_t{1} << 20U;
  const auto file = regions::open_entry(regions / kOrphanNote, platform::Access::kRead);
  std::istringstream lines{platform::read_up_to(file, kMostBytes, kOrphanNote)};
  std::set<std::string> names;
  for (std::string name; lines >> name;) {
    if (regions::is_guest_name(name)) names.insert(name);
  }
  return names;
} catch (const std::runtime_error&) {
  return {};
}

}  // namespace cotime::monitor
