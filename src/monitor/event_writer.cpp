#include "monitor/event_writer.h"

#include <spdlog/spdlog.h>

#include <cerrno>
#include <utility>

#include "base/kernel_clocks.h"
#include "base/shortfalls.h"
#include "monitor/event_files.h"
#include "platform/detached.h"

namespace cotime::monitor {
namespace {

using namespace std::chrono_literals;

constexpr std::ptrdiff_t kMostWaiting = 128;  // For each log.
constexpr auto kRest = 2s;                    // After a failure.
constexpr auto kHung = 5s;                    // A write that takes longer is a shortfall.
constexpr auto kLastWords = 200ms;            // How long the disk may hold up a stop, and so a restart.

}  // namespace

EventWriter::~EventWriter() {
  const auto deadline = std::chrono::steady_clock::now() + kLastWords;
  if (writing_.valid() && writing_.wait_until(deadline) != std::future_status::ready) return;
  if (writing_.valid()) finish_batch();
  start_batch();
  if (writing_.valid()) writing_.wait_until(deadline);
}

Nanos EventWriter::add(const std::filesystem::path& folder, nlohmann::json event) {
  const Nanos now = utc_now();
  event["logged_utc_ns"] = now.count();
  waiting_[folder].push_back({event.dump()});
  keep_newest(waiting_[folder]);
  return now;
}

void EventWriter::cover(const std::filesystem::path& file, const Stretch& stretch) {
  std::vector<Stretch>& waiting = stretches_[file];
  if (!waiting.empty() && waiting.back().period.since == stretch.period.since) waiting.pop_back();
  waiting.push_back(stretch);
  if (std::ssize(waiting) > kMostWaiting) waiting.erase(waiting.begin());
}

void EventWriter::tick() {
  if (platform::is_ready(writing_)) finish_batch();
  const auto now = std::chrono::steady_clock::now();
  if (writing_.valid() && now > hung_from_) note_shortfall(Shortfall::kEventLog, ETIMEDOUT);
  if (!writing_.valid() && now >= resting_until_ && (!waiting_.empty() || now >= stretches_due_))
    start_batch();
}

void EventWriter::start_batch() {
  if (waiting_.empty() && stretches_.empty()) return;
  hung_from_ = std::chrono::steady_clock::now() + kHung;
  writing_ = platform::run_detached([batch = waiting_, stretches = stretches_, most_bytes = most_bytes_] {
    Leftover leftover;
    for (const auto& [folder, lines] : batch) {
      try {
        append_events(folder, texts_of(lines), most_bytes);
      } catch (const std::exception& error) {
        leftover.lines.emplace(folder, lines);
        leftover.error = error.what();
      }
    }
    for (const auto& [file, newest] : stretches) {
      try {
        record_stretches(file, newest);
      } catch (const std::exception& error) {
        leftover.stretches.emplace(file, newest);
        leftover.error = error.what();
      }
    }
    return leftover;
  });
  if (!writing_.valid()) return;
  batch_ = std::exchange(waiting_, {});
  if (!std::exchange(stretches_, {}).empty()) stretches_due_ = std::chrono::steady_clock::now() + pace_;
}

void EventWriter::finish_batch() {
  const Leftover leftover = writing_.get();
  batch_.clear();
  for (const auto& [folder, lines] : leftover.lines) {
    std::vector<Line>& waiting = waiting_[folder];
    waiting.insert(waiting.begin(), lines.begin(), lines.end());
    keep_newest(waiting);
  }
  for (const auto& [file, newer] : std::exchange(stretches_, leftover.stretches)) {
    for (const Stretch& stretch : newer) cover(file, stretch);
  }
  const bool failed = !leftover.lines.empty() || !leftover.stretches.empty();
  if (failed) resting_until_ = std::chrono::steady_clock::now() + kRest;
  note_shortfall(Shortfall::kEventLog, failed ? kAlreadyLogged : 0);
  if (!std::exchange(failing_, failed) && failed)
    spdlog::warn("cannot write the event log: {}", leftover.error);
}

void EventWriter::keep_newest(std::vector<Line>& lines) {
  if (std::ssize(lines) <= kMostWaiting) return;
  const auto kept = lines.end() - kMostWaiting;
  for (auto line = lines.begin(); line != kept; ++line) kept->lost += 1 + line->lost;
  lines.erase(lines.begin(), kept);
}

std::vector<std::string> EventWriter::texts_of(const std::vector<Line>& lines) {
  std::vector<std::string> texts;
  texts.reserve(lines.size());
  for (const Line& line : lines) {
    nlohmann::json event = nlohmann::json::parse(line.event);
    if (line.lost > 0) event["lost"] = line.lost;
    texts.push_back(event.dump());
  }
  return texts;
}

}  // namespace cotime::monitor
