#include "storage/events/writer.h"

#include <spdlog/spdlog.h>

#include <cerrno>
#include <utility>

#include "common/base/shortfalls.h"
#include "common/platform/detached.h"

namespace cotime::events {
namespace {

using namespace std::chrono_literals;
using std::chrono::steady_clock;

constexpr std::size_t kMostSamples = 32;
constexpr auto kRest = 2s;          // After a failure.
constexpr auto kLastWords = 200ms;  // How long the disk may hold up a stop, and so a restart.

}  // namespace

Writer::~Writer() {
  const auto deadline = steady_clock::now() + kLastWords;
  if (writing_.valid() && writing_.wait_until(deadline) != std::future_status::ready) return;
  collect();
  start_batch(true);
  if (writing_.valid()) writing_.wait_until(deadline);
}

void Writer::add(const std::string& guest, nlohmann::json event) {
  event.emplace("logged_utc_ns", utc_now().count());
  waiting_.lines[guest].push_back({event.dump()});
  keep_newest(waiting_.lines[guest]);
}

void Writer::add_sample(const std::string& guest, GuestSample sample) {
  if (!sample.account && sample.reference.timescale == 0 && !sample.guest_count && !sample.has_left &&
      !sample.is_arrival && sample.outside == Reason::kNone)
    return;
  std::vector<GuestSample>& waiting = waiting_.samples[guest];
  // A second step of the system clock could hide this one from the next writer.
  if (sample.boot.id != 0 &&
      std::chrono::abs(std::exchange(booted_, sample.boot.utc).value_or(sample.boot.utc) - sample.boot.utc) >
          100ms)
    samples_due_ = {};
  waiting.push_back(std::move(sample));
  if (waiting.size() <= kMostSamples) return;
  // The oldest stays, since a later one accounts only for the time since one that the record has.
  auto spare = waiting.begin() + 1;
  while (spare + 1 != waiting.end() && !adds_nothing(spare[-1], *spare, spare[1])) ++spare;
  waiting.erase(spare + 1 == waiting.end() ? waiting.begin() + 1 : spare);
}

void Writer::collect() {
  if (writing_.valid() && !platform::is_ready(writing_) && wait_->has_hung())
    note_shortfall(Shortfall::kEventLog, ETIMEDOUT);
  if (!platform::is_ready(writing_)) return;
  Batch left = writing_.get();
  in_flight_.clear();
  for (const auto& [guest, lines] : left.lines) {
    std::vector<Line>& waiting = waiting_.lines[guest];
    waiting.insert(waiting.begin(), lines.begin(), lines.end());
    keep_newest(waiting);
  }
  for (auto& [guest, older] : left.samples) {
    for (GuestSample& newer : std::exchange(waiting_.samples[guest], std::move(older)))
      add_sample(guest, std::move(newer));
  }
  const bool failed = !left.error.empty();
  if (failed) resting_until_ = steady_clock::now() + kRest;
  note_shortfall(Shortfall::kEventLog, failed ? kAlreadyLogged : 0);
  if (!std::exchange(failing_, failed) && failed) spdlog::warn("cannot write the event log: {}", left.error);
}

void Writer::write() {
  const auto now = steady_clock::now();
  if (!writing_.valid() && now >= resting_until_) start_batch(now >= samples_due_);
}

std::map<std::string, Writer::Texts> Writer::unwritten() const {
  std::map<std::string, Texts> texts;
  for (const Lines* const part : {&in_flight_, &waiting_.lines}) {
    for (const auto& [guest, lines] : *part) {
      for (const Line& line : lines) texts[guest].push_back(line.event);
    }
  }
  return texts;
}

void Writer::start_batch(bool with_all_samples) {
  const auto is_due = [&](const auto& guest) {
    return with_all_samples || waiting_.lines.contains(guest.first) || hurried_.contains(guest.first);
  };
  Batch batch{waiting_.lines};
  std::ranges::copy_if(waiting_.samples, std::inserter(batch.samples, batch.samples.end()), is_due);
  if (batch.lines.empty() && batch.samples.empty()) return;

  wait_ = std::make_shared<platform::DiskWait>();
  writing_ = platform::run_detached([batch = std::move(batch), disk = disk_, wait = wait_]() mutable {
    wait->begin();
    const auto take_from = [&](auto& guests, const auto& write) {
      std::erase_if(guests, [&](const auto& guest) {
        try {
          write(guest.first, guest.second);
          return true;
        } catch (const std::exception& error) {
          batch.error = error.what();
          return false;
        }
      });
    };
    disk.run([&] {
      // The lines first, since a reader waits for the record and then reads the log.
      take_from(batch.lines,
                [&](const auto& guest, const auto& lines) { disk.append(guest, texts_of(lines)); });
      take_from(batch.samples, [&](const auto& guest, const auto& samples) {
        extend_record(disk.record_file(guest), samples);
      });
    });
    return std::move(batch);
  });
  if (!writing_.valid()) return;
  if (with_all_samples) samples_due_ = steady_clock::now() + disk_.pace;
  std::erase_if(waiting_.samples, is_due);
  hurried_.clear();
  in_flight_ = std::exchange(waiting_.lines, {});
}

void Writer::keep_newest(std::vector<Line>& lines) const {
  if (std::ssize(lines) <= disk_.most_waiting) return;
  const auto kept = lines.end() - disk_.most_waiting;
  for (auto line = lines.begin(); line != kept; ++line) kept->lost += 1 + line->lost;
  lines.erase(lines.begin(), kept);
}

Writer::Texts Writer::texts_of(const std::vector<Line>& lines) {
  Texts texts;
  texts.reserve(lines.size());
  for (const Line& line : lines) {
    nlohmann::json event = nlohmann::json::parse(line.event);
    if (line.lost > 0) event["lost"] = line.lost;
    texts.push_back(event.dump());
  }
  return texts;
}

}  // namespace cotime::events
