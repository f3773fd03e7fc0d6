// Takes events and samples to the disk in the background, for an agent or for a daemon. A disk that fails
// or hangs costs one thread and the oldest of what waits, and nothing else.
#pragma once

#include <chrono>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <future>
#include <map>
#include <memory>
#include <nlohmann/json.hpp>
#include <set>
#include <string>
#include <vector>

#include "common/platform/disk_wait.h"
#include "storage/events/record.h"

namespace cotime::events {

class Writer {
 public:
  using Texts = std::vector<std::string>;
  // The first two take a guest's name. All three functions run on a thread that may outlive the writer.
  struct Disk {
    std::function<void(const std::string&, const Texts&)> append;  // Throws if it fails.
    std::function<std::filesystem::path(const std::string&)> record_file;
    // Of samples with no event. A later one makes up for those that a crash takes.
    Nanos pace{};
    std::ptrdiff_t most_waiting = 128;  // Of each guest's events.
    // Does one batch's work, when and where it likes.
    std::function<void(const std::function<void()>&)> run = [](const auto& work) { work(); };
  };

  explicit Writer(Disk disk) : disk_(std::move(disk)) {}
  Writer(const Writer&) = delete;
  Writer& operator=(const Writer&) = delete;
  ~Writer();

  // Adds "logged_utc_ns". The first event after a gap gets "lost", the number that are missing.
  void add(const std::string& guest, nlohmann::json event);
  void add_sample(const std::string& guest, GuestSample sample);

  // Its samples go with the next write, whatever the pace.
  void hurry(const std::string& guest) { hurried_.insert(guest); }

  // Neither blocks. The first learns what the disk has taken, and the second starts to write what waits.
  void collect();
  void write();

  // The events that the disk may still lack.
  [[nodiscard]] std::map<std::string, Texts> unwritten() const;

 private:
  struct Line {
    std::string event;
    std::uint64_t lost = 0;  // Just before it.
  };
  using Lines = std::map<std::string, std::vector<Line>>;
  struct Batch {
    Lines lines;
    std::map<std::string, std::vector<GuestSample>> samples;
    std::string error;
  };

  void start_batch(bool with_all_samples);
  void keep_newest(std::vector<Line>& lines) const;
  [[nodiscard]] static Texts texts_of(const std::vector<Line>& lines);

  Disk disk_;
  Batch waiting_;
  std::set<std::string> hurried_;
  Lines in_flight_;
  std::future<Batch> writing_;  // It gives what is left.
  std::shared_ptr<platform::DiskWait> wait_;
  std::chrono::steady_clock::time_point resting_until_;
  std::chrono::steady_clock::time_point samples_due_;
  bool failing_ = false;
  std::optional<Nanos> booted_;  // By the last sample.
};

}  // namespace cotime::events
