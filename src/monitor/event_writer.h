// Takes events to their logs in the background. A disk that fails or hangs costs one thread and the oldest
// waiting events, and nothing else.
#pragma once

#include <chrono>
#include <cstdint>
#include <filesystem>
#include <future>
#include <map>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "monitor/coverage.h"

namespace cotime::monitor {

class EventWriter {
 public:
  // Stretches with no event to go with them are written no more often than `pace`.
  explicit EventWriter(std::size_t most_bytes_in_a_log, Nanos pace = {})
      : most_bytes_(most_bytes_in_a_log), pace_(pace) {}
  EventWriter(const EventWriter&) = delete;
  EventWriter& operator=(const EventWriter&) = delete;
  ~EventWriter();

  // Adds and returns "logged_utc_ns". The first event after a gap gets "lost", the number that are missing.
  Nanos add(const std::filesystem::path& folder, nlohmann::json event);

  // For that coverage_file(). It takes the place of an earlier form of the same stretch.
  void cover(const std::filesystem::path& file, const Stretch& stretch);

  // Starts to write what waits. It never blocks.
  void tick();

  // Whether that log may still lack an event that was added.
  [[nodiscard]] bool holds(const std::filesystem::path& folder) const {
    return waiting_.contains(folder) || batch_.contains(folder);
  }

 private:
  struct Line {
    std::string event;
    std::uint64_t lost = 0;  // Just before it.
  };
  using Lines = std::map<std::filesystem::path, std::vector<Line>>;
  using Stretches = std::map<std::filesystem::path, std::vector<Stretch>>;
  struct Leftover {
    Lines lines;
    Stretches stretches;
    std::string error;
  };

  void start_batch();
  void finish_batch();
  static void keep_newest(std::vector<Line>& lines);
  [[nodiscard]] static std::vector<std::string> texts_of(const std::vector<Line>& lines);

  std::size_t most_bytes_;
  Nanos pace_;
  Lines waiting_;
  Stretches stretches_;
  Lines batch_;  // What is being written.
  std::future<Leftover> writing_;
  std::chrono::steady_clock::time_point resting_until_;
  std::chrono::steady_clock::time_point hung_from_;
  std::chrono::steady_clock::time_point stretches_due_;
  bool failing_ = false;
};

}  // namespace cotime::monitor
