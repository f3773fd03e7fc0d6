#include "library/api/quality.h"

#include <algorithm>
#include <array>

namespace cotime::clock {
namespace {

constexpr std::int16_t kUnknownAccuracy = 0xFE;

// IEEE 1588's table of clockAccuracy, rounded up to whole nanoseconds.
std::int64_t accuracy_ns_of(std::int32_t code) {
  constexpr std::int32_t kFirstCode = 0x17;
  constexpr auto kWithin = std::to_array<std::int64_t>({1,
                                                        1,
                                                        1,
                                                        1,
                                                        1,
                                                        1,
                                                        1,
                                                        3,
                                                        10,
                                                        25,
                                                        100,
                                                        250,
                                                        1'000,
                                                        2'500,
                                                        10'000,
                                                        25'000,
                                                        100'000,
                                                        250'000,
                                                        1'000'000,
                                                        2'500'000,
                                                        10'000'000,
                                                        25'000'000,
                                                        100'000'000,
                                                        250'000'000,
                                                        1'000'000'000,
                                                        10'000'000'000});
  const auto place = static_cast<std::size_t>(code - kFirstCode);
  return place < kWithin.size() ? kWithin[place] : COTIME_UNBOUNDED;
}

std::int32_t smp_synch_of(const cotime_quality& quality, std::int64_t own_error_ns, std::int64_t limit_ns) {
  // Class 6 is locked to a primary reference such as GNSS, and 7 has lost it but still keeps its accuracy.
  const bool traceable = quality.clock_class == 6 || quality.clock_class == 7;
  const Int128 limit = std::min(limit_ns, COTIME_UNBOUNDED - 1);
  const Int128 from_source = Int128{own_error_ns} + quality.unproved_error_ns;
  if (from_source > limit) return COTIME_SMP_SYNCH_NONE;
  return traceable && from_source + quality.accuracy_ns <= limit ? COTIME_SMP_SYNCH_GLOBAL
                                                                 : COTIME_SMP_SYNCH_LOCAL;
}

}  // namespace

cotime_quality quality_of(const cotime_standing& standing, const records::SourceQuality& stated,
                          std::int64_t own_error_ns, std::int64_t limit_ns) {
  cotime_quality quality{.clock_accuracy = kUnknownAccuracy,
                         .accuracy_ns = COTIME_UNBOUNDED,
                         .unproved_error_ns = COTIME_UNBOUNDED};
  const cotime_source& source = standing.source;
  const bool holds_over = source.state == COTIME_SOURCE_LOST && stated.held_over != 0;
  if (source.state != COTIME_SOURCE_FOLLOWING && !holds_over) return quality;
  // The source has ptp4l's grandmaster even from a daemon of 0.7.0.
  const bool from_ptp4l = source.program == COTIME_PROGRAM_PTP4L && !holds_over;
  quality.grandmaster = from_ptp4l ? source.id : stated.grandmaster;
  quality.clock_class = static_cast<std::int16_t>(from_ptp4l ? source.clock_class : stated.clock_class);
  if (quality.grandmaster != 0 && stated.clock_accuracy != 0) quality.clock_accuracy = stated.clock_accuracy;
  quality.accuracy_ns = accuracy_ns_of(quality.clock_accuracy);
  // ptp4l may steer only a network card's clock. Then nothing but the kernel shows that phc2sys copies it.
  if (stated.unproved_error_ns != 0 && (!from_ptp4l || standing.synchronized != 0))
    quality.unproved_error_ns = stated.unproved_error_ns;
  quality.smp_synch = smp_synch_of(quality, own_error_ns, limit_ns);
  return quality;
}

}  // namespace cotime::clock
