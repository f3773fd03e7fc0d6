#include "storage/events/files.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <ranges>
#include <set>
#include <tuple>
#include <utility>

#include "common/base/errors.h"
#include "common/platform/file_facts.h"
#include "common/platform/held_folder.h"
#include "protocol/regions/entries.h"
#include "protocol/regions/regions.h"

namespace cotime::events {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kLogPrefix = "guest-";
constexpr std::size_t kOlderFiles = 3;
constexpr off_t kLargestFile = off_t{64} << 20;

fs::path file_of(const fs::path& folder, std::size_t age) {
  return folder / (age == 0 ? "events.jsonl" : fmt::format("events.{}.jsonl", age));
}

platform::Descriptor open_to_append(const fs::path& path) { return open_log_file(path, O_WRONLY | O_APPEND); }

std::size_t size_of(const platform::Descriptor& file) {
  return static_cast<std::size_t>(platform::facts_of(file).st_size);
}

// A failed attempt is taken back, or its repeats would fill the log and push out what was flushed before.
void write_and_flush(const platform::Descriptor& file, const fs::path& path, const std::string& text) {
  const std::size_t before = size_of(file);
  errno = ENOSPC;  // For a short write.
  const ssize_t written = ::write(file.get(), text.data(), text.size());
  if (written == std::ssize(text) && ::fdatasync(file.get()) == 0) return;
  const int failure = errno;
  // Not if another agent that shares the folder has written too.
  if (written > 0 && size_of(file) == before + static_cast<std::size_t>(written))
    std::ignore = ::ftruncate(file.get(), static_cast<off_t>(before));
  errno = failure;
  throw_errno((written == std::ssize(text) ? "cannot flush " : "cannot write ") + path.string());
}

// A file is rotated only after its flush, so an earlier attempt has made these lines safe.
void drop_rotated(const fs::path& folder, std::vector<std::string>& lines) try {
  for (std::size_t age = 1; age <= kOlderFiles; ++age) {
    const std::string text = contents_of(file_of(folder, age));
    for (const auto line : std::views::split(text, '\n'))
      std::erase(lines, std::string_view(line.begin(), line.end()));
  }
} catch (const std::runtime_error&) {
  return;  // They are written again.
}

// Agents that share the folder find a file full together, and only one may rotate it. None waits for another,
// which may be stopped. Any reader can take a lock too, so one counts only if it is a writer's.
void rotate(const platform::Descriptor& full, const fs::path& newest) {
  struct flock lock{.l_type = F_WRLCK};
  if (::fcntl(full.get(), F_OFD_SETLK, &lock) != 0 && ::fcntl(full.get(), F_OFD_GETLK, &lock) == 0 &&
      lock.l_type != F_RDLCK)
    return;
  if (!platform::is_same_file(platform::facts_of(full), platform::facts_of(newest))) return;
  const fs::path folder = newest.parent_path();
  for (std::size_t age = kOlderFiles; age > 0; --age) {
    if (::rename(file_of(folder, age - 1).c_str(), file_of(folder, age).c_str()) != 0 && errno != ENOENT)
      throw_errno("cannot rotate " + file_of(folder, 0).string());
  }
}

void append_to(const fs::path& newest, std::vector<std::string> lines, std::size_t most_bytes) {
  platform::Descriptor file = open_to_append(newest);
  std::size_t needed = size_of(file);
  for (const std::string& line : lines) needed += 1 + line.size();
  if (needed > most_bytes) drop_rotated(newest.parent_path(), lines);

  std::string text;
  for (const std::string& line : lines) {
    if (const std::size_t size = size_of(file) + text.size();
        size > 0 && size + 1 + line.size() > most_bytes) {
      write_and_flush(file, newest, std::exchange(text, {}));
      rotate(file, newest);
      file = open_to_append(newest);
    }
    // The line break comes first, so that a line that was cut short cannot swallow the next one.
    text.append("\n").append(line);
  }
  write_and_flush(file, newest, text);
}

}  // namespace

// Root may write in a folder that another user owns, so no link is followed there.
platform::Descriptor open_log_file(const fs::path& path, int flags) {
  platform::Descriptor file{::open(path.c_str(), flags | O_CREAT | O_NOFOLLOW | O_NOCTTY | O_CLOEXEC, 0644)};
  if (file.get() < 0) throw_errno("cannot open " + path.string());
  const struct stat facts = platform::facts_of(file);
  errno = EMLINK;
  if (facts.st_nlink > 1 && facts.st_uid != platform::facts_of(path.parent_path() / ".").st_uid)
    throw_errno("cannot trust " + path.string());
  return file;
}

std::string contents_of(const std::string& path) {
  if (!exists(std::filesystem::symlink_status(path))) return {};
  // Root reads logs that the daemon's user can replace.
  const auto place = platform::Descriptor::open(path, O_PATH | O_NOFOLLOW);
  const struct stat facts = platform::facts_of(place);
  if (!S_ISREG(facts.st_mode)) throw std::runtime_error(path + " is not a plain file");
  if (facts.st_size > kLargestFile) throw std::runtime_error(path + " is over 64 MiB, so it is no event log");
  const platform::Descriptor file{::open(platform::path_of(place).c_str(), O_RDONLY | O_CLOEXEC)};
  std::string text(static_cast<std::size_t>(facts.st_size), '\0');
  const ssize_t size = file.get() < 0 ? -1 : ::read(file.get(), text.data(), text.size());
  if (size < 0) throw_errno("cannot read " + path);
  text.resize(static_cast<std::size_t>(size));
  return text;
}

void append_events(const std::filesystem::path& folder, const std::vector<std::string>& lines,
                   std::size_t most_bytes) {
  // Opened afresh each time, so that the log comes back by itself on a disk that was wiped or replaced.
  regions::create_folder(folder);
  platform::in_held_folder(file_of(folder, 0), [&](const fs::path& held) {
    append_to(held, lines, most_bytes / (kOlderFiles + 1));
  });
}

void read_back(const fs::path& folder, const std::function<bool(std::string_view)>& is_enough) {
  for (std::size_t age = 0; age <= kOlderFiles; ++age) {
    const std::string text = contents_of(file_of(folder, age));
    for (const char* end = text.data() + text.size(); end != nullptr;) {
      const auto* gap =
          static_cast<const char*>(::memrchr(text.data(), '\n', static_cast<std::size_t>(end - text.data())));
      const std::string_view line(gap == nullptr ? text.data() : gap + 1, std::exchange(end, gap));
      if (!line.empty() && is_enough(line)) return;
    }
  }
}

std::vector<nlohmann::json> read_events(const fs::path& folder) {
  std::vector<nlohmann::json> events;
  std::set<std::string> seen;  // A batch that failed half-way may have been written again.
  read_back(folder, [&](std::string_view line) {
    auto event = nlohmann::json::parse(line, nullptr, false);
    if (event.is_object() && seen.emplace(line).second) events.push_back(std::move(event));
    return false;
  });
  std::ranges::reverse(events);
  return events;
}

std::vector<std::string> names_after(std::string_view prefix, const fs::path& folder) {
  std::vector<std::string> guests;
  if (!fs::exists(folder)) return guests;
  for (const auto& entry : fs::directory_iterator(folder)) {
    const std::string name = entry.path().filename();
    if (name.starts_with(prefix) && regions::is_guest_name(name.substr(prefix.size())))
      guests.push_back(name.substr(prefix.size()));
  }
  std::ranges::sort(guests);
  return guests;
}

fs::path logs_folder(const fs::path& state_or_regions) { return state_or_regions / "events"; }

fs::path log_folder(const fs::path& logs, std::string_view guest) {
  return logs / (guest.empty() ? "utc" : std::string(kLogPrefix).append(guest));
}

std::vector<std::string> logged_guests(const fs::path& logs) { return names_after(kLogPrefix, logs); }

}  // namespace cotime::events
