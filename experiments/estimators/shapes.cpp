#include "shapes.h"

#include <algorithm>
#include <cmath>
#include <fstream>
#include <iterator>
#include <memory>

namespace cotime::sync::experiment {
namespace {

using rig::World;
using Draw = std::function<double(World&)>;

Shape each_way(const std::string& name, const Draw& to_host, const Draw& to_guest) {
  return {name, [=](World& world) {
            world.to_host = [=](World& now, Path) { return to_host(now); };
            world.to_guest = [=](World& now, Path) { return to_guest(now); };
          }};
}

Shape both_ways(const std::string& name, const Draw& draw) { return each_way(name, draw, draw); }

Draw jittery(double mean) {
  return [mean](World& world) { return 300 + world.exponential(mean); };
}

Draw plus(const Draw& one, const Draw& other) {
  return [=](World& world) { return one(world) + other(world); };
}

// Rises from second 5, and falls again from second 35.
Draw trapezium(double height, double rise_s) {
  return [=](World& world) {
    const double time = world.elapsed();
    return height * std::clamp(std::min(time - 5, 35 + rise_s - time) / rise_s, 0.0, 1.0);
  };
}

// The floor of both directions moves now and then, as when a process changes core. `skew` is how much
// the two may then differ.
Shape migrating(const std::string& name, double mean_stay_s, double skew) {
  struct Floor {
    double until = 0;
    double common = 0;
    double skew = 0;
  };
  return {name, [=](World& world) {
            const auto floor = std::make_shared<Floor>();
            world.to_host = [=](World& now, Path) {
              if (now.elapsed() > floor->until) {
                *floor = {now.elapsed() + now.exponential(mean_stay_s), now.uniform(150, 400),
                          now.uniform(-skew, skew)};
              }
              return floor->common + floor->skew / 2 + now.exponential(80);
            };
            world.to_guest = [=](World& now, Path) {
              return floor->common - floor->skew / 2 + now.exponential(80);
            };
          }};
}

}  // namespace

std::vector<Shape> tuning_shapes() {
  const Draw calm = jittery(100);
  const Draw rough = jittery(400);
  return {
      both_ways("exponential 100", calm),
      both_ways("exponential 400", rough),
      both_ways("lucky 1%", [=](World& world) { return calm(world) - (world.chance(0.01) ? 200 : 0); }),
      each_way("look-ahead jitter", plus(calm, [](World& world) { return world.uniform(0, 400); }), calm),
      migrating("migrating", 1, 0),
      migrating("migrating, skew 80", 1, 80),
      migrating("migrating often, skew 80", 0.15, 80),
      migrating("migrating, skew 160", 1, 160),
      each_way("98% hidden", plus(calm, [](World& world) { return world.chance(0.98) ? 4000 : 0; }), calm),
      each_way("step 300", plus(calm, trapezium(300, 1e-3)), calm),
      each_way("step 4000, rough", plus(rough, trapezium(4000, 1e-3)), rough),
      each_way("ramp 5 s", calm, plus(calm, trapezium(4000, 5))),
      each_way("ramp 20 s", plus(calm, trapezium(4000, 20)), calm),
      each_way("ramp 5 s, rough", rough, plus(rough, trapezium(4000, 5))),
      each_way("ramp 20 s, rough", plus(rough, trapezium(4000, 20)), rough),
      each_way("ramp 1000 in 20 s", plus(calm, trapezium(1000, 20)), calm),
      both_ways("even ramp 5 s", plus(calm, trapezium(2000, 5))),
      both_ways("even ramp 500 in 10 s", plus(calm, trapezium(500, 10))),
  };
}

std::vector<Shape> fresh_shapes() {
  const Draw calm = jittery(60);
  const Draw log_normal = [](World& world) { return 250 + 120 * std::exp(world.normal(0.8)); };
  const Draw pareto = [](World& world) { return 200 + 100 * std::exp(world.exponential(1 / 1.3)); };
  const Draw swell = [](World& world) { return 1000 * (1 - std::cos(std::max(world.elapsed() - 5, 0.0))); };
  const Draw stairs = [](World& world) { return 250 * std::floor(world.elapsed() / 7); };
  const Draw bursts = [](World& world) {
    return world.elapsed() > 3 && std::fmod(world.elapsed(), 0.7) < 0.25 ? world.uniform(1000, 9000) : 0;
  };
  return {
      both_ways("log-normal", log_normal),
      both_ways("Pareto 1.3", pareto),
      both_ways("normal 80", [](World& world) { return std::max(0.0, 450 + world.normal(80)); }),
      both_ways("100 ns polling", [=](World& world) { return 100 * std::ceil(calm(world) / 100); }),
      each_way("bursts one way", plus(log_normal, bursts), log_normal),
      each_way("swell of 2000 in 3 s", calm, plus(calm, swell)),
      each_way("stairs of 250", plus(pareto, stairs), pareto),
      each_way("ramp 12 s, log-normal", log_normal, plus(log_normal, trapezium(3000, 12))),
  };
}

Shape recorded_shape(const std::filesystem::path& file) {
  std::ifstream text(file);
  const auto delays = std::make_shared<std::vector<double>>(std::istream_iterator<double>(text),
                                                            std::istream_iterator<double>());
  if (delays->size() < 2) throw std::runtime_error("no delays in " + file.string());
  const auto column = [delays](std::size_t index) {
    return [=](World& world) {
      const auto round = static_cast<std::size_t>(world.elapsed() * 128);
      return (*delays)[2 * (round % (delays->size() / 2)) + index];
    };
  };
  return each_way(file.stem(), column(0), column(1));
}

}  // namespace cotime::sync::experiment
