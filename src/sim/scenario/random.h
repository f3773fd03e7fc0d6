// The simulator's seeded randomness. Each purpose has its own stream, so one draw never shifts another's.
#pragma once

#include <boost/random/exponential_distribution.hpp>
#include <boost/random/normal_distribution.hpp>
#include <cstdint>
#include <initializer_list>

#include "sim/scenario/scenario.h"

namespace cotime::sim {

enum Stream : std::uint8_t {
  kOscillatorStream,
  kBootStream,
  kFaultStream,
  kScheduleStream,
  kMachineStream,
  kGapStream
};

// SplitMix64. The standard's engines are either slow or 2.5 KiB large, and each guest needs several.
class Random {
 public:
  using result_type = std::uint64_t;

  Random(std::uint64_t seed, std::initializer_list<std::uint64_t> stream) : state_(seed) {
    for (const std::uint64_t word : stream) state_ = (*this)() ^ word;
  }

  static constexpr result_type min() { return 0; }
  static constexpr result_type max() { return UINT64_MAX; }
  result_type operator()() {
    std::uint64_t mixed = state_ += 0x9E3779B97F4A7C15;
    mixed = (mixed ^ (mixed >> 30)) * 0xBF58476D1CE4E5B9;
    mixed = (mixed ^ (mixed >> 27)) * 0x94D049BB133111EB;
    return mixed ^ (mixed >> 31);
  }

  double fraction() { return static_cast<double>(static_cast<std::int64_t>((*this)() >> 11)) * 0x1p-53; }
  double within(const Range& range) { return range.at(fraction()); }
  bool chance(double share) { return share >= 1 || (share > 0 && fraction() < share); }
  std::size_t below(std::size_t count) {
    return static_cast<std::size_t>((Uint128{(*this)()} * count) >> 64);
  }
  double exponential(double mean) { return mean * boost::random::exponential_distribution<>()(*this); }
  double normal(double deviation) { return deviation * boost::random::normal_distribution<>()(*this); }

 private:
  std::uint64_t state_;
};

}  // namespace cotime::sim
