#include "tools/qualify/guest_watch.h"

#include <algorithm>
#include <string>
#include <utility>

namespace cotime::qualify {
namespace {

using nlohmann::json;

// Fewer would fit a line by luck.
constexpr std::size_t kLeastPairings = 10;

json spread_of(std::vector<std::int64_t> values) {
  std::ranges::sort(values);
  return {{"least_ns", values.front()}, {"median_ns", values[values.size() / 2]}, {"most_ns", values.back()}};
}

// How much longer than a period the guest has done without an exchange, by two reports in a row. In a guest,
// a poll waits for as long as the agent does, so only the rounds that are missing afterwards show that.
double silence_ns(const json& before, const json& guest) {
  const auto growth = [&](const char* key) {
    const double now = guest.at(key);
    return now - before.value(key, now);
  };
  const double period = guest.at("period_ns");
  return std::max(guest.at("since_last_sample_ns").get<double>(),
                  growth("time_ns") - growth("rounds") * period) -
         period;
}

}  // namespace

void GuestWatch::add(const json& guest) {
  const bool reporting = guest.contains("paths");
  const bool synced = reporting && guest.at("synced") == true;
  if (!synced || (synced_ > 0 && guest.at("dropouts") != last_.at("dropouts"))) ++lapses_;
  if (synced) {
    ++synced_;
    errors_.push_back(guest.at("error_ns"));
  }
  if (!reporting) return;
  for (const char* key : {"overdue_ns", "unserved_ns"})
    longest_[key] = std::max(longest_.value(key, std::int64_t{0}), guest.value(key, std::int64_t{0}));
  silence_ns_ = std::max(silence_ns_, silence_ns(last_, guest));
  for (const Path path : kPaths) {
    const json::json_pointer place("/paths/" + std::string(name(path)));
    const json& facts = guest.at(place);
    if (last_.contains(place) && facts.at("exchanges") != last_.at(place).at("exchanges"))
      round_trips_[path].push_back(facts.at("round_trip_ns"));
  }
  add_pairing(guest);
  before_pause_ = pairings_.size();
  last_ = guest;
}

void GuestWatch::add_pairing(const json& guest) {
  if (!guest.contains("pairing")) return;
  const json& given = guest.at("pairing");
  const Pairing pairing{raw_time(given.at("counter_ns")), host_time(given.at("host_ns")),
                        Nanos{given.at("error_ns").get<std::int64_t>()}};
  if (pairings_.empty() || pairing.host > pairings_.back().host) pairings_.push_back(pairing);
}

void GuestWatch::add_identity(const std::string& program, const json& identity) {
  if (*identities_.emplace(program, identity).first != identity) lost_ = program;
}

void GuestWatch::add_serial(const std::string& program, std::uint64_t serial) {
  if (serial < std::exchange(serial_, serial)) lost_ = program;
}

json GuestWatch::results() const {
  json results{{"ever_synced", synced_ > 0},
               {"lapses", lapses_},
               {"longest", longest_},
               {"longest_silence_ns", silence_ns_},
               {"round_trips", json::object()}};
  for (const Path path : kPaths) {
    if (!round_trips_[path].empty())
      results["round_trips"][std::string(name(path))] = spread_of(round_trips_[path]);
  }
  if (!lost_.empty()) results["lost"] = lost_;
  if (synced_ > 0) results["bound"] = spread_of(errors_);
  for (const char* key : {"holdover_margin_ns", "oscillator"}) {
    if (last_.contains(key)) results[key] = last_.at(key);
  }
  if (before_pause_ >= kLeastPairings) {
    const auto pairings = std::span(pairings_).first(before_pause_);
    const auto frequencies = fit_line(pairings);
    json& line = results["line"] = {
        {"fits", frequencies.has_value()},
        {"pairings", pairings.size()},
        {"span_ns", static_cast<std::int64_t>(Int128{ns(pairings.back().host)} - ns(pairings.front().host))}};
    if (frequencies)
      line.update({{"least_ppm", frequencies->least_ppm}, {"most_ppm", frequencies->most_ppm}});
  }
  return results;
}

json GuestWatch::pause_results(Nanos paused) const {
  if (before_pause_ < kLeastPairings || pairings_.size() - before_pause_ < kLeastPairings)
    return {{"counter", "unseen"}, {"paused_ns", paused.count()}};
  const auto before = std::span(pairings_).first(before_pause_);
  const Nanos shift = counter_shift(before, pairings_.back());
  // A counter that wanders fits no line with or without a pause, so only a shift beyond any wander counts
  // there.
  constexpr int kMostWanderPpm = 100;
  const bool ran_on = fit_line(before) ? fit_line(pairings_).has_value()
                                       : std::chrono::abs(shift) < paused * kMostWanderPpm / 1'000'000;
  const char* otherwise = shift < -paused / 2 ? "froze" : "jumped";
  return {
      {"counter", ran_on ? "ran_on" : otherwise}, {"shift_ns", shift.count()}, {"paused_ns", paused.count()}};
}

}  // namespace cotime::qualify
