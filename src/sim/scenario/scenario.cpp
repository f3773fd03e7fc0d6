#include "sim/scenario/scenario.h"

#include <fmt/format.h>

#include <boost/algorithm/string/predicate.hpp>
#include <cmath>
#include <random>

#include "agent/options.h"
#include "common/config/toml_file.h"
#include "sim/scenario/keys.h"

namespace cotime::sim {
namespace {

using config::Table;

void override_assumptions(GuestSetup& setup, const Table& group) {
  setup.shared_oscillator =
      word_key<bool>(group, "oscillator", {"own", "shared"}).value_or(setup.shared_oscillator);
  setup.pauses_are_marked = group.boolean("pauses_are_marked").value_or(setup.pauses_are_marked);
  if (const auto seconds = group.number("max_unchecked_s", {0, 3600}))
    setup.max_unchecked = Nanos{std::llround(*seconds * 1e9)};
  const auto set = [&](std::string_view key, double sync::Envelope::* part, config::Limits limits) {
    const auto value = group.number(key, limits);
    if (!value) return;
    setup.envelope = setup.envelope.value_or(sync::Envelope{});
    *setup.envelope.*part = *value;
  };
  set("envelope_max_ppm", &sync::Envelope::max_ppm, {1, 10'000});
  set("envelope_step_ppm", &sync::Envelope::step_ppm, {0, 1000});
  set("envelope_ramp_ppm_per_s", &sync::Envelope::ramp_ppm_per_s, {0, 1000});
}

void override_rate(GuestSetup& setup, const Table& group) {
  if (!group.has("sync_hz")) return;
  setup.auto_rate = group.argument("sync_hz") == "auto";
  if (!setup.auto_rate && boost::istarts_with(group.argument("sync_hz").value(), "auto"))
    group.refuse("sync_hz", "must be a number or \"auto\"");
  setup.sync_hz = setup.auto_rate ? GuestSetup{}.sync_hz : group.number("sync_hz", {1, 1024}).value();
}

GuestSetup overridden(GuestSetup setup, const Table& group, Nanos length) {
  const auto set = [&](std::string_view key, double& value, config::Limits limits) {
    value = group.number(key, limits).value_or(value);
  };
  setup.start = seconds_key(group, "start").value_or(setup.start);
  if (setup.start >= length) group.refuse("start", "must be before the scenario's end");
  setup.pinned = group.boolean("pinned").value_or(setup.pinned);
  override_rate(setup, group);
  override_assumptions(setup, group);
  set("reads_per_s", setup.reads_per_s, {0, 1e8});
  set("fires_per_s", setup.fires_per_s, {0, 10'000});
  setup.fire_threads = group.integer("fire_threads", 1, kMaxFireThreads).value_or(setup.fire_threads);
  set("sine_ppm", setup.sine_ppm, {0, 1000});
  set("sine_period_s", setup.sine_period_s, {0.1, 1e7});
  set("walk_ppb", setup.walk_ppb, {0, 1e5});
  setup.frequency_ppm = range_key(group, "frequency_ppm", kPpmLimits).value_or(setup.frequency_ppm);
  setup.counter_start_s = range_key(group, "counter_start_s", {0, 1e9}).value_or(setup.counter_start_s);
  setup.floor_to_host = nanos_key(group, "floor_to_host_ns", {0, 1e6}).value_or(setup.floor_to_host);
  setup.floor_to_guest = nanos_key(group, "floor_to_guest_ns", {0, 1e6}).value_or(setup.floor_to_guest);
  return setup;
}

void apply_group(const Table& group, Scenario& scenario) {
  group.allow_only({"guests",
                    "start",
                    "sync_hz",
                    "reads_per_s",
                    "fires_per_s",
                    "frequency_ppm",
                    "counter_start_s",
                    "sine_ppm",
                    "sine_period_s",
                    "walk_ppb",
                    "floor_to_host_ns",
                    "floor_to_guest_ns",
                    "oscillator",
                    "pauses_are_marked",
                    "max_unchecked_s",
                    "envelope_max_ppm",
                    "envelope_step_ppm",
                    "envelope_ramp_ppm_per_s",
                    "pinned",
                    "fire_threads"});
  const GuestSet selected = guests_key(group, scenario.guests.size());
  for (std::size_t guest = 0; guest < scenario.guests.size(); ++guest) {
    if (selected[guest]) scenario.guests[guest] = overridden(scenario.guests[guest], group, scenario.length);
  }
}

void add_events(const Table& top, Scenario& scenario) {
  std::int64_t occurrences = 0;
  for (const Table& table : top.tables("event")) {
    if (scenario.events.size() == kMaxEvents)
      table.refuse("kind", fmt::format("begins one event more than the limit of {}", kMaxEvents));
    const Event& event = scenario.events.emplace_back(read_event(table, scenario));
    occurrences += event.every == Nanos{0} ? 1 : (event.span.length() - Nanos{1}) / event.every + 1;
    if (std::cmp_greater(occurrences, kMaxOccurrences))
      table.refuse("every",
                   fmt::format("takes the events past the limit of {} occurrences", kMaxOccurrences));
  }
}

void read_reference(const Table& top, Scenario& scenario) {
  scenario.on_tai = word_key<bool>(top, "reference", {"raw", "tai"}).value_or(scenario.on_tai);
  if (!scenario.on_tai) return;
  if (!scenario.steering_limit_ppm) top.refuse("reference", "needs steering_limit_ppm");
  for (GuestSetup& guest : scenario.guests) guest.steering_ppm = *scenario.steering_limit_ppm;
}

std::uint64_t fresh_seed() { return std::random_device{}(); }

}  // namespace

sync::Settings GuestSetup::agent_settings() const {
  const sync::Floors floors{floor_to_host, floor_to_guest};
  return {.envelope = envelope.value_or(sync::Envelope{}),
          .floors = {floors, floors},
          .period = sync::period_for(sync_hz),
          .auto_rate = auto_rate,
          .oscillator = envelope ? sync::OscillatorSetting::kOwn : sync::OscillatorSetting::kAuto,
          .max_unchecked = max_unchecked.value_or(sync::Settings{}.max_unchecked)};
}

Nanos GuestSetup::firing_period() const {
  return Nanos{std::llround(1e9 * std::min(1 / fires_per_s, kMaxSeconds))};
}

sync::Envelope GuestSetup::trusted_envelope() const {
  return trusts_shared() ? sync::Envelope{.step_ppm = 0, .ramp_ppm_per_s = 0} : agent_settings().envelope;
}

records::Launch GuestSetup::launch() const {
  return {.pauses_are_marked = pauses_are_marked ? 1U : 0U, .shared_oscillator = shared_oscillator ? 1U : 0U};
}

std::optional<Span> Event::occurrence_from(Nanos time) const {
  if (time >= span.until) return std::nullopt;
  if (every == Nanos{0}) return span;
  Nanos at = span.at + std::max(time - span.at, Nanos{0}) / every * every;
  if (at < time && at + lasts <= time) at += every;
  if (at >= span.until) return std::nullopt;
  return Span{at, std::min(at + lasts, span.until)};
}

std::vector<Span> Event::occurrences() const {
  if (every == Nanos{0}) return {span};
  std::vector<Span> result;
  for (Nanos at = span.at; at < span.until; at += every)
    result.push_back({at, std::min(at + lasts, span.until)});
  return result;
}

PerPath<bool> Scenario::paths_in_use() const { return paths ? *paths : guest::Options{}.paths; }

bool Scenario::has_scheduling_groups() const {
  const auto needs_groups = [](const Event& event) {
    return event.as<Load>() != nullptr || event.as<Quota>() != nullptr;
  };
  return cores || packaged_weight || std::ranges::any_of(guests, &GuestSetup::pinned) ||
         std::ranges::any_of(events, needs_groups);
}

Scenario parse_scenario(std::string text, std::string origin, std::optional<std::uint64_t> seed) {
  const toml::table document = config::parse_toml(text, origin);
  const Table top(document);
  top.allow_only({"seconds", "guests", "seed", "transport", "host_mode", "steering_limit_ppm", "marker",
                  "pin_daemon", "cores", "short_slice", "real_time_daemon", "packaged_weight", "standby",
                  "reference", "group", "event"});
  top.require("seconds");
  top.require("guests");

  Scenario scenario{.origin = std::move(origin), .text = std::move(text)};
  scenario.length = seconds_key(top, "seconds", 0.1).value();
  scenario.guests.resize(static_cast<std::size_t>(top.integer("guests", 1, kMaxGuests).value()));
  const auto written_seed = top.integer("seed", 0, INT64_MAX);
  scenario.seed = seed.value_or(written_seed ? static_cast<std::uint64_t>(*written_seed) : fresh_seed());
  scenario.paths = paths_key(top, "transport", "both");
  scenario.host_mode = word_key<host::Mode>(top, "host_mode", {"poll", "windows"});
  scenario.steering_limit_ppm = top.number("steering_limit_ppm", {0.001, 100'000});
  scenario.marker = word_key<Marker>(top, "marker", {"region", "vmclock", "both"}).value_or(scenario.marker);
  scenario.pin_daemon = top.boolean("pin_daemon").value_or(scenario.pin_daemon);
  scenario.cores = top.integer("cores", 2, 1024);
  scenario.real_time_daemon = top.boolean("real_time_daemon").value_or(scenario.real_time_daemon);
  scenario.packaged_weight = top.boolean("packaged_weight").value_or(scenario.packaged_weight);
  scenario.short_slice =
      word_key<ShortSlice>(top, "short_slice", {"all", "daemon", "none"}).value_or(scenario.short_slice);
  scenario.standby = top.boolean("standby").value_or(scenario.standby);
  read_reference(top, scenario);
  for (const Table& group : top.tables("group")) apply_group(group, scenario);
  add_events(top, scenario);
  return scenario;
}

Scenario load_scenario(const std::filesystem::path& file, std::optional<std::uint64_t> seed) {
  return parse_scenario(config::read_text(file), file.string(), seed);
}

}  // namespace cotime::sim
