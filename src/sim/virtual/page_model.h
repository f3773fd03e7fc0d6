// What the clock page does, without its memory or its races: those are for live runs and the model checker.
#pragma once

#include "clock/course.h"
#include "clock/surroundings.h"

namespace cotime::sim {

// All that a guest can see of the world at one moment.
struct Sight {
  RawTime counter{};
  HostTime host{};  // As the daemon last published it.
  std::uint64_t markers = 0;
};

class PageModel {
 public:
  [[nodiscard]] const clock::Course& current() const { return course_; }
  [[nodiscard]] std::uint32_t disruptions() const { return disruptions_ + (doubted_ ? 1 : 0); }

  [[nodiscard]] clock::Reading read(const Sight& sight) {
    if (!is_set()) return {};
    clock::Reading reading = clock::reading_at(course_, std::max(sight.counter, course_.slew.anchor));
    doubted_ = doubted_ || sight.markers != markers_ || sight.counter < latest_ ||
               clock::host_is_ahead(sight.host, reading);
    // Only a disruption may lean on the highest reading. Otherwise order would hold by construction.
    if (doubted_) reading = {std::max(reading.time, highest_), kUnbounded, clock::Status::kHoldover};
    highest_ = reading.time;
    latest_ = sight.counter;
    return reading;
  }

  // As clock::Writer::check().
  [[nodiscard]] bool check(const Sight& sight) {
    const HostTime present = read(sight).time;
    if (!doubted_ && sight.markers == markers_) return false;
    if (is_set()) {
      const clock::Line line{sight.counter, present, course_.target.rate};
      course_ = {.target = line, .slew = line, .ceiling = clock::Status::kHoldover, .epoch = course_.epoch};
    }
    ++disruptions_;
    doubted_ = false;
    markers_ = sight.markers;
    return true;
  }

  // For a course that comes on time.
  void publish(const clock::Course& course) {
    if (course.ceiling != clock::Status::kUnsynced) course_ = course;
  }

  // For one whose writer was held up after steering.
  void publish_late(const clock::Course& course, RawTime now) {
    now = std::max(now, course.slew.anchor);
    publish(is_set() ? clock::restarted(course, now, clock::time_at(course_, now)) : course);
  }

 private:
  [[nodiscard]] bool is_set() const { return course_.ceiling != clock::Status::kUnsynced; }

  clock::Course course_;
  std::uint64_t markers_ = 0;
  std::uint32_t disruptions_ = 0;
  bool doubted_ = false;
  RawTime latest_ = RawTime::min();
  HostTime highest_{};
};

}  // namespace cotime::sim
