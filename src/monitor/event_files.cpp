#include "monitor/event_files.h"

#include <spdlog/pattern_formatter.h>
#include <spdlog/sinks/rotating_file_sink.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <set>

#include "base/errors.h"
#include "platform/file_facts.h"

namespace cotime::monitor {
namespace {

using Sink = spdlog::sinks::rotating_file_sink_st;

constexpr std::size_t kOlderFiles = 3;
constexpr off_t kLargestFile = off_t{64} << 20;

std::string newest_file(const std::filesystem::path& folder) { return folder / "events.jsonl"; }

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
  bool flushed = true;
  spdlog::file_event_handlers handlers;
  handlers.before_close = [&](const std::string&, std::FILE* file) {
    if (std::fflush(file) != 0 || ::fdatasync(::fileno(file)) != 0) flushed = false;
  };
  {
    // Opened afresh each time, so that the log comes back by itself on a disk that was wiped or replaced.
    Sink sink(newest_file(folder), most_bytes / (kOlderFiles + 1), kOlderFiles, false, handlers);
    // The line break comes first, so that a line that was cut short cannot swallow the next one.
    sink.set_formatter(
        std::make_unique<spdlog::pattern_formatter>("\n%v", spdlog::pattern_time_type::utc, ""));
    for (const std::string& line : lines) sink.log({"events", spdlog::level::info, line});
  }
  if (!flushed) throw std::runtime_error("cannot flush " + newest_file(folder));
}

std::vector<nlohmann::json> read_events(const std::filesystem::path& folder, const Enough& enough) {
  std::vector<nlohmann::json> events;
  bool done = false;
  for (std::size_t age = 0; age <= kOlderFiles && !done; ++age) {
    const std::vector<std::string> lines = lines_of(Sink::calc_filename(newest_file(folder), age));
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
