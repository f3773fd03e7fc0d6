#include "monitor/event_files.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <set>

#include "base/errors.h"
#include "platform/file_facts.h"
#include "platform/held_folder.h"
#include "transport/entries.h"

namespace cotime::monitor {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kOlderFiles = 3;
constexpr off_t kLargestFile = off_t{64} << 20;

fs::path file_of(const fs::path& folder, std::size_t age) {
  return folder / (age == 0 ? "events.jsonl" : fmt::format("events.{}.jsonl", age));
}

// Root may write in a folder that another user owns, so no link is followed there.
platform::Descriptor open_to_append(const fs::path& path) {
  platform::Descriptor file{
      ::open(path.c_str(), O_WRONLY | O_APPEND | O_CREAT | O_NOFOLLOW | O_NOCTTY | O_CLOEXEC, 0644)};
  if (file.get() < 0) throw_errno("cannot open " + path.string());
  const struct stat facts = platform::facts_of(file);
  errno = EMLINK;
  if (facts.st_nlink > 1 && facts.st_uid != platform::facts_of(path.parent_path() / ".").st_uid)
    throw_errno("cannot trust " + path.string());
  return file;
}

void append_to(const fs::path& newest, const std::vector<std::string>& lines, std::size_t most_bytes) {
  platform::Descriptor file = open_to_append(newest);
  const auto flush = [&] {
    if (::fdatasync(file.get()) != 0) throw_errno("cannot flush " + newest.string());
  };
  for (const std::string& line : lines) {
    // The line break comes first, so that a line that was cut short cannot swallow the next one.
    const std::string text = "\n" + line;
    if (const auto size = static_cast<std::size_t>(platform::facts_of(file).st_size);
        size > 0 && size + text.size() > most_bytes) {
      flush();
      for (std::size_t age = kOlderFiles; age > 0; --age) {
        if (::rename(file_of(newest.parent_path(), age - 1).c_str(),
                     file_of(newest.parent_path(), age).c_str()) != 0 &&
            errno != ENOENT)
          throw_errno("cannot rotate " + newest.string());
      }
      file = open_to_append(newest);
    }
    errno = ENOSPC;  // For a short write.
    if (::write(file.get(), text.data(), text.size()) != std::ssize(text))
      throw_errno("cannot write " + newest.string());
  }
  flush();
}

std::vector<std::string> lines_of(const std::string& path) {
  if (!exists(std::filesystem::symlink_status(path))) return {};
  // Root reads logs that the daemon's user can replace.
  const auto place = platform::Descriptor::open(path, O_PATH | O_NOFOLLOW);
  const struct stat facts = platform::facts_of(place);
  if (!S_ISREG(facts.st_mode)) throw std::runtime_error(path + " is not a plain file");
  if (facts.st_size > kLargestFile) throw std::runtime_error(path + " is over 64 MiB, so it is no event log");
  std::ifstream file(platform::path_of(place));
  if (!file) throw_errno("cannot read " + path);
  std::vector<std::string> lines;
  for (std::string line; std::getline(file, line);) lines.push_back(std::move(line));
  return lines;
}

}  // namespace

void append_events(const std::filesystem::path& folder, const std::vector<std::string>& lines,
                   std::size_t most_bytes) {
  // Opened afresh each time, so that the log comes back by itself on a disk that was wiped or replaced.
  transport::create_folder(folder);
  platform::in_held_folder(file_of(folder, 0), [&](const fs::path& held) {
    append_to(held, lines, most_bytes / (kOlderFiles + 1));
  });
}

std::vector<nlohmann::json> read_events(const std::filesystem::path& folder, const Enough& enough) {
  std::vector<nlohmann::json> events;
  bool done = false;
  for (std::size_t age = 0; age <= kOlderFiles && !done; ++age) {
    const std::vector<std::string> lines = lines_of(file_of(folder, age));
    for (auto line = lines.rbegin(); line != lines.rend() && !done; ++line) {
      auto event = nlohmann::json::parse(*line, nullptr, false);
      if (!event.is_object()) continue;
      done = enough && enough(event);
      events.push_back(std::move(event));
    }
  }
  std::ranges::reverse(events);
  // A batch that failed half-way was written again, whole.
  std::set<nlohmann::json> seen;
  std::erase_if(events, [&](const nlohmann::json& event) { return !seen.insert(event).second; });
  return events;
}

}  // namespace cotime::monitor
