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

namespace cotime::monitor {

class EventWriter {
 public:
  explicit EventWriter(std::size_t most_bytes_in_a_log) : most_bytes_(most_bytes_in_a_log) {}
  EventWriter(const EventWriter&) = delete;
  EventWriter& operator=(const EventWriter&) = delete;
  ~EventWriter();

  // Adds "logged_utc_ns", and "lost" once any event has been lost.
  void add(const std::filesystem::path& folder, nlohmann::json event);

  // Starts to write what waits. It never blocks.
  void tick();

  // Whether that log may still lack an event that was added.
  [[nodiscard]] bool holds(const std::filesystem::path& folder) const {
    return waiting_.contains(folder) || batch_.contains(folder);
  }

 private:
  using Lines = std::map<std::filesystem::path, std::vector<std::string>>;
  struct Leftover {
    Lines lines;
    std::string error;
  };

  void start_batch();
  void finish_batch();
  void keep_newest(std::vector<std::string>& lines);

  std::size_t most_bytes_;
  Lines waiting_;
  Lines batch_;  // What is being written.
  std::future<Leftover> writing_;
  std::chrono::steady_clock::time_point resting_until_;
  std::chrono::steady_clock::time_point hung_from_;
  std::uint64_t lost_ = 0;
  bool failing_ = false;
};

}  // namespace cotime::monitor
