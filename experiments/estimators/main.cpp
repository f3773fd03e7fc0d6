// Compares estimators in virtual time: 128 Hz, bursts of 8, stalls, and the simulator's default wander.
// Prints the p99 and worst true error, in nanoseconds, from 100 ms on, for the worst of 12 seeds.
//
//   compare_estimators [--product] [RECORDED-DELAYS...]
#include <fmt/core.h>

#include <cmath>
#include <future>
#include <numbers>

#include "candidates.h"
#include "shapes.h"
#include "sync/proof.h"
#include "sync/rig.h"

namespace cotime::sync::experiment {
namespace {

constexpr int kSeeds = 12;
constexpr double kSeconds = 60;
constexpr int kBurst = 8;

std::vector<std::int64_t> errors_of(Candidate& candidate, const Shape& shape, int seed) {
  rig::World world(seed);
  world.ppm = world.uniform(-80, 80);
  world.walk_ppb = 2;
  world.wander = [seed](double time) {
    return 0.2 * std::sin(2 * std::numbers::pi * (time / 40 + static_cast<double>(seed) / kSeeds));
  };
  world.stall_share = 0.001;
  shape.apply(world);

  const std::int64_t origin = ns(world.reference()) - ns(world.raw());
  const auto offset = [&](HostTime host, RawTime raw) { return real(Nanos{ns(host) - ns(raw) - origin}); };
  const Settings settings;
  Proof proof;
  proof.restart(settings.envelope, 0);
  std::vector<std::int64_t> errors;
  std::vector<Bracket> round;
  while (world.elapsed() < kSeconds) {
    round.clear();
    for (int i = 0; i < kBurst; ++i) {
      const ptp::Sample sample = world.exchange(Path::kLane);
      round.push_back({sample.t3, sample.t2, {offset(sample.t1, sample.t2), offset(sample.t4, sample.t3)}});
      if (!proof.has_evidence()) proof.begin(round.back());
      if (!proof.add(round.back())) throw std::logic_error("the shape contradicts the proof");
    }
    if (!proof.end_round()) throw std::logic_error("the wander contradicts the proof");
    const StateEstimate state = proof.latest().confine(candidate.update(round, proof.latest()));
    world.advance(settings.period - world.uptime() % settings.period);
    const double error = state.offset_at(world.raw()) - offset(world.reference(), world.raw());
    if (world.elapsed() > 0.1) errors.push_back(std::llround(std::abs(error)));
  }
  return errors;
}

std::string row(const Shape& shape, std::span<const Entry> entries) {
  std::string text = "| " + shape.name + " |";
  for (const Entry& entry : entries) {
    std::int64_t p99 = 0;
    std::int64_t worst = 0;
    for (int seed = 0; seed < kSeeds; ++seed) {
      const std::vector<std::int64_t> errors = errors_of(*entry.make(), shape, seed);
      p99 = std::max(p99, rig::quantile(errors, 0.99));
      worst = std::max(worst, rig::quantile(errors, 1));
    }
    text += fmt::format(" {} / {} |", p99, worst);
  }
  return text;
}

void print_table(const std::string& title, const std::vector<Shape>& shapes, std::span<const Entry> entries) {
  std::string rule = "|---|";
  fmt::print("\n| {} |", title);
  for (const Entry& entry : entries) {
    fmt::print(" {} |", entry.name);
    rule += "---|";
  }
  fmt::print("\n{}\n", rule);
  std::vector<std::future<std::string>> rows;
  rows.reserve(shapes.size());
  for (const Shape& shape : shapes) rows.push_back(std::async(std::launch::async, row, shape, entries));
  for (auto& text : rows) fmt::print("{}\n", text.get());
}

}  // namespace
}  // namespace cotime::sync::experiment

int main(int argc, char** argv) {
  using namespace cotime::sync::experiment;
  const std::vector<Entry> all = candidates();
  const bool alone = argc > 1 && std::string_view(argv[1]) == "--product";
  const auto entries = std::span(all).last(alone ? 1 : all.size());
  if (const auto files = std::span(argv, argc).subspan(alone ? 2 : 1); !files.empty()) {
    std::vector<Shape> shapes;
    for (const char* file : files) shapes.push_back(recorded_shape(file));
    print_table("recorded", shapes, entries);
    return 0;
  }
  print_table("tuned on", tuning_shapes(), entries);
  print_table("not tuned on", fresh_shapes(), entries);
}
