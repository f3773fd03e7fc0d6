#pragma once

#include <cmath>

#include "sync/line_fit.h"

namespace cotime::sync::experiment {

// The round trip to which the product's fit gives the weight that another steepness would.
inline double as_if(double round_trip, double steepness) {
  constexpr double kNoise = LineFit::kStampNoiseNs;
  return kNoise * (std::pow(1 + round_trip / kNoise, steepness / LineFit::kSteepness) - 1);
}

}  // namespace cotime::sync::experiment
