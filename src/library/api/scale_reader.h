// Reads the clock on UTC or TAI, along a course that the threads of one cycle share. None waits for another.
#pragma once

#include <array>
#include <atomic>

#include "clock/page/reader.h"
#include "library/api/course.h"
#include "library/api/hold.h"
#include "library/api/segment_cache.h"
#include "library/api/translator.h"

namespace cotime::clock {

class ScaleReader {
 public:
  ScaleReader(Reader& reader, Scale scale) : reader_(reader), scale_(scale) { keep({}); }

  // Take it before the reading that it is for.
  [[nodiscard]] Course course() {
    const transport::TranslationPage& page = reader_.files().translations();
    const std::uint64_t key = SegmentCache::key_of(page);
    if (const Kept last = kept(); last.key == key) return last.course;
    const bool keeps = keeper_.try_take();
    const Course last = kept().course;
    const Course next = last.followed_by(latest_of(page), scale_);
    if (keeps) keep({key, next});
    keeper_.release();
    return next;
  }

  // An alarm with no daemon, as at the host's suspend, leaves the last line in the region. The next daemon
  // may give the clock a bound before it replaces that line.
  [[nodiscard]] cotime_reading along(const Course& course, const cotime_reading& reading) const {
    if (!is_on_timescale_of(course, reading)) {
      cotime_reading unset = reading;
      unset.status = COTIME_UNSYNCED;
      return course.at(unset, Watch::kKept);
    }
    if (host_time(reading.time_ns) < course.last_sample() + records::kLongestUnwatched)
      return course.at(reading, Watch::kKept);
    const auto watch = [&] {
      const records::Dated alarm = reader_.files().host_status().before_alarm.load();
      const bool since = names_timescale(reading.epoch, alarm.timescale) &&
                         alarm.time >= course.last_sample() - records::kLongestUnwatched;
      return since ? Watch::kLapsed : Watch::kKept;
    };
    return course.at(reading, platform::unless_unmendable(watch, [] { return Watch::kLapsed; }));
  }

 private:
  struct Kept {
    std::uint64_t key = 0;
    Course course;
  };

  // A private epoch goes on from the guest's epoch that it left. After a move that is still the old host's
  // reference, which the new host's line does not translate.
  [[nodiscard]] bool is_on_timescale_of(const Course& course, const cotime_reading& reading) const {
    const std::uint64_t left = guests_epoch_.load(std::memory_order_relaxed);
    if (is_private(reading.epoch)) return left != 0 && names_timescale(left, course.timescale());
    if (left != reading.epoch) guests_epoch_.store(reading.epoch, std::memory_order_relaxed);
    return true;
  }

  // Two copies, so that a thread that stalls half-way leaves a whole one.
  void keep(const Kept& next) {
    for (auto& copy : copies_) copy.write(next);
  }
  [[nodiscard]] Kept kept() const {
    for (std::size_t turn = 0;; ++turn) {
      if (const auto whole = copies_[turn % 2].load().value()) return *whole;
    }
  }

  std::array<transport::Checksummed<Kept>, 2> copies_{};
  mutable std::atomic<std::uint64_t> guests_epoch_{0};  // The last that a reading had, or 0.
  Reader& reader_;
  Hold keeper_;
  Scale scale_;
};

}  // namespace cotime::clock
