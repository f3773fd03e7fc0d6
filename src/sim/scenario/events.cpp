// Each kind of event: its keys, how they are read, and its label.
#include <fmt/format.h>

#include <array>
#include <cmath>
#include <span>

#include "sim/scenario/keys.h"

namespace cotime::sim {
namespace {

using config::Table;
using Words = std::vector<std::string_view>;

constexpr config::Limits kShare{0, 1};
constexpr config::Limits kDelayLimits{0, 1e10};

// In the order of the enumerations.
constexpr std::array<std::string_view, 2> kDirections{"to_host", "to_guest"};
constexpr std::array<std::string_view, 2> kWheres{"queue", "hidden"};
constexpr std::array<std::string_view, 5> kProcesses{"host", "agent", "guest", "vcpu", "standby"};
constexpr std::array<std::string_view, 2> kCounters{"running", "frozen"};
constexpr std::array<std::string_view, 3> kRogueries{"flood", "scribble", "jam"};
constexpr std::array<std::string_view, 3> kFiles{"page", "region", "ring"};
constexpr std::array<std::string_view, 4> kFileFaults{"deleted", "replaced", "truncated", "remounted"};
constexpr std::array<std::string_view, 2> kSides{"guest", "host"};
constexpr std::array<std::string_view, 8> kDiskFaults{"slow",      "full",     "error",  "wiped",
                                                      "truncated", "bit_flip", "cloned", "rolled_back"};

template <class Enumeration>
Enumeration choice(const Table& table, std::string_view key, std::span<const std::string_view> words) {
  const auto chosen = word_key<Enumeration>(table, key, {words.begin(), words.end()});
  if (!chosen) table.refuse(key, fmt::format("is missing; expected one of {}", fmt::join(words, ", ")));
  return *chosen;
}

Process one_of(const Table& table, std::string_view key, const std::vector<Process>& allowed) {
  Words words;
  for (const Process process : allowed) words.push_back(kProcesses.at(static_cast<std::size_t>(process)));
  return allowed.at(choice<std::size_t>(table, key, words));
}

template <class Enumeration, std::size_t kCount>
std::string word(Enumeration value, const std::array<std::string_view, kCount>& words) {
  return fmt::format(" {}", words.at(static_cast<std::size_t>(value)));
}

void require_any(const Table& table, const Words& keys) {
  if (std::ranges::none_of(keys, [&](std::string_view key) { return table.has(key); }))
    table.refuse(fmt::to_string(fmt::join(keys, " or ")), "is missing");
}

Action read_stall(const Table& table) {
  table.require("share");
  table.require("ms");
  return Stall{.share = table.number("share", kShare).value(),
               .ms = range_key(table, "ms", {0, 60'000}).value(),
               .scope = table.has("scope")
                            ? one_of(table, "scope", {Process::kHost, Process::kAgent, Process::kGuest})
                            : Process::kGuest};
}

Action read_delay(const Table& table) {
  require_any(table, {"ns", "jitter_ns"});
  return Delay{.direction = choice<Direction>(table, "direction", kDirections),
               .where = choice<Where>(table, "where", kWheres),
               .paths = paths_key(table, "path", "all").value_or(Delay{}.paths),
               .ns = ramp_key(table, "ns", kDelayLimits).value_or(Range{}),
               .jitter_ns = table.number("jitter_ns", kDelayLimits).value_or(0),
               .share = table.number("share", kShare).value_or(1)};
}

Action read_neighbours(const Table& table) {
  table.require("ns");
  return Neighbours{ramp_key(table, "ns", {0, 1e6}).value()};
}

Action read_messages(const Table& table) {
  require_any(table, {"lose", "duplicate", "reorder"});
  const auto share = [&](std::string_view key) { return table.number(key, kShare).value_or(0); };
  return Messages{.lose = share("lose"), .duplicate = share("duplicate"), .reorder = share("reorder")};
}

Action read_pause(const Table& table) {
  return Pause{.frozen = choice<bool>(table, "counter", kCounters),
               .jump = nanos_key(table, "jump_ns", {-1e15, 1e15}).value_or(Nanos{0}),
               .step_ppm = table.number("step_ppm", kPpmLimits).value_or(0),
               .marker = table.boolean("marker").value_or(true)};
}

Action read_frequency(const Table& table) {
  require_any(table, {"step_ppm", "ramp_ppm_per_s"});
  return Frequency{.step_ppm = table.number("step_ppm", kPpmLimits).value_or(0),
                   .ramp_ppm_per_s = table.number("ramp_ppm_per_s", kPpmLimits).value_or(0)};
}

Action read_reference(const Table& table) {
  table.require("step_ppm");
  return Reference{table.number("step_ppm", {-100'000, 100'000}).value()};
}

Action read_kill(const Table& table) {
  const auto process =
      one_of(table, "process", {Process::kHost, Process::kStandby, Process::kAgent, Process::kGuest});
  if (process != Process::kHost && table.has("region"))
    table.refuse("region", "goes with process = \"host\"");
  return Kill{process, word_key<bool>(table, "region", {"kept", "recreated"}).value_or(false)};
}

Action read_hang(const Table& table) {
  return Hang{one_of(table, "process", {Process::kHost, Process::kStandby, Process::kAgent})};
}

Action read_rogue(const Table& table) { return Rogue{choice<Rogue::Does>(table, "does", kRogueries)}; }

Action read_disk(const Table& table) {
  return Disk{choice<Disk::Side>(table, "side", kSides), choice<Disk::Fault>(table, "fault", kDiskFaults)};
}

Action read_system_clock(const Table& table) {
  require_any(table, {"rate_ppm", "step_ns", "leap", "tai_offset_s", "synchronized"});
  SystemClock clock{.rate_ppm = table.number("rate_ppm", {-100'000, 100'000}).value_or(0),
                    .synchronized = table.boolean("synchronized").value_or(true),
                    .step = nanos_key(table, "step_ns", {-1e13, 1e13}).value_or(Nanos{0})};
  if (const auto deleted = word_key<bool>(table, "leap", {"insert", "delete"}))
    clock.leap = std::chrono::seconds{*deleted ? -1 : 1};
  if (const auto offset = table.integer("tai_offset_s", 0, 1000))
    clock.tai_offset = std::chrono::seconds{*offset};
  return clock;
}

std::optional<Nanos> period_key(const Table& table, double least_ms) {
  const auto ms = table.number("period_ms", {least_ms, 1000});
  return ms ? std::optional{Nanos{std::llround(*ms * 1e6)}} : std::nullopt;
}

Action read_load(const Table& table) {
  Load load;
  load.on_host = word_key<bool>(table, "side", {kSides.begin(), kSides.end()}).value_or(false);
  load.threads = static_cast<std::size_t>(table.integer("threads", 1, 256).value_or(1));
  load.busy = table.number("busy", {0.01, 1}).value_or(load.busy);
  load.period = period_key(table, 0.1).value_or(load.period);
  load.real_time = table.boolean("real_time").value_or(false);
  if (load.on_host && table.has("guests")) table.refuse("guests", "does not go with side = \"host\"");
  if (load.real_time && load.busy > Load::kMostOfPeriod)
    table.refuse("real_time",
                 fmt::format("needs busy = {} or less, or nothing else could run", Load::kMostOfPeriod));
  return load;
}

Action read_quota(const Table& table) {
  table.require("share");
  return Quota{.process = one_of(table, "process", {Process::kHost, Process::kGuest}),
               .share = table.number("share", {0.001, 1024}).value(),
               .period = period_key(table, 10).value_or(Quota{}.period)};
}

Action read_gaps(const Table& table) {
  return Gaps{
      .process = one_of(table, "process", {Process::kHost, Process::kAgent, Process::kGuest, Process::kVcpu}),
      .ms = range_key(table, "ms", {1, 60'000}).value_or(Gaps{}.ms),
      .share = table.number("share", {0.001, 0.99}).value_or(Gaps{}.share)};
}

Action read_file_loss(const Table& table) {
  using File = FileLoss::File;
  const FileLoss loss{choice<File>(table, "file", kFiles),
                      choice<FileLoss::Fault>(table, "fault", kFileFaults)};
  const bool remounts = loss.fault == FileLoss::Fault::kRemounted;
  if (remounts && loss.file == File::kRing)
    table.refuse("fault", "takes the regions with the ring; write file = \"region\"");
  if (table.has("guests") && (loss.file == File::kRing || (remounts && loss.file == File::kRegion)))
    table.refuse("guests", "does not go with what all guests share");
  return loss;
}

bool strikes_daemon(const Event& event) {
  return event.stops(Process::kHost) ||
         (event.as<Gaps>() != nullptr && event.as<Gaps>()->process == Process::kHost) ||
         (event.as<Quota>() != nullptr && event.as<Quota>()->process == Process::kHost);
}

bool leaps(const Event& event) {
  return event.as<SystemClock>() != nullptr && event.as<SystemClock>()->leap != Nanos{0};
}

template <class Kind>
Action read_nothing(const Table& /*table*/) {
  return Kind{};
}

struct Kind {
  std::string_view name;
  Words keys;
  Action (*read)(const Table&);
};

// In the order of Action.
const std::array<Kind, std::variant_size_v<Action>>& kinds() {
  static const std::array<Kind, std::variant_size_v<Action>> all{{
      {"stall", {"guests", "share", "ms", "scope"}, read_stall},
      {"delay", {"guests", "direction", "where", "path", "ns", "jitter_ns", "share"}, read_delay},
      {"neighbours", {"guests", "ns"}, read_neighbours},
      {"messages", {"guests", "lose", "duplicate", "reorder"}, read_messages},
      {"pause", {"guests", "counter", "jump_ns", "step_ppm", "marker"}, read_pause},
      {"frequency", {"guests", "step_ppm", "ramp_ppm_per_s"}, read_frequency},
      {"reference", {"step_ppm"}, read_reference},
      {"kill", {"guests", "process", "region"}, read_kill},
      {"hang", {"guests", "process"}, read_hang},
      {"second_host", {}, read_nothing<SecondHost>},
      {"rogue", {"guests", "does"}, read_rogue},
      {"save", {"guests"}, read_nothing<Save>},
      {"disk", {"guests", "side", "fault"}, read_disk},
      {"power_loss", {}, read_nothing<PowerLoss>},
      {"system_clock", {"rate_ppm", "step_ns", "leap", "tai_offset_s", "synchronized"}, read_system_clock},
      {"load", {"guests", "side", "threads", "busy", "period_ms", "real_time"}, read_load},
      {"quota", {"guests", "process", "share", "period_ms"}, read_quota},
      {"gaps", {"guests", "process", "ms", "share"}, read_gaps},
      {"file", {"guests", "file", "fault"}, read_file_loss},
  }};
  return all;
}

const Kind& kind_of(const Table& table) {
  Words keys{"kind", "at", "until", "every", "lasts"};
  Words names;
  for (const Kind& kind : kinds()) names.push_back(kind.name);
  const auto place = table.word("kind", names);
  if (!place) {
    for (const Kind& kind : kinds()) keys.insert(keys.end(), kind.keys.begin(), kind.keys.end());
    table.allow_only(keys);  // It may be "kind" itself that is misspelt.
    table.refuse("kind", fmt::format("is missing; expected one of {}", fmt::join(names, ", ")));
  }
  const Kind& kind = kinds().at(*place);
  keys.insert(keys.end(), kind.keys.begin(), kind.keys.end());
  table.allow_only(keys);
  return kind;
}

bool is_instant(const Event& event) {
  if (const auto* disk = event.as<Disk>()) return disk->damages();
  if (const auto* frequency = event.as<Frequency>()) return frequency->ramp_ppm_per_s == 0;
  if (const auto* clock = event.as<SystemClock>()) return clock->rate_ppm == 0 && clock->synchronized;
  return event.as<FileLoss>() != nullptr || event.as<Save>() != nullptr || event.as<Reference>() != nullptr ||
         event.as<SecondHost>() != nullptr;
}

void read_times(const Table& table, Nanos length, Event& event) {
  event.span = {seconds_key(table, "at").value_or(Nanos{0}), seconds_key(table, "until").value_or(length)};
  if (event.span.at >= length)
    table.refuse("at", fmt::format("must be before the scenario's end, second {}", in_seconds(length)));
  if (event.span.until > length)
    table.refuse("until", fmt::format("is after the scenario's end, second {}", in_seconds(length)));
  if (event.span.until <= event.span.at) table.refuse("until", "must be later than at");
  event.every = seconds_key(table, "every", 1e-4).value_or(Nanos{0});
  event.lasts = seconds_key(table, "lasts", is_instant(event) ? 0 : 1e-6).value_or(Nanos{0});
  if (table.has("lasts") && !table.has("every")) table.refuse("lasts", "goes with every; use until instead");
  if (table.has("every") && !is_instant(event)) table.require("lasts");
  if (event.lasts > event.every) table.refuse("lasts", "must not be longer than every");
}

struct Detail {
  std::string operator()(const Stall& stall) const { return word(stall.scope, kProcesses); }
  std::string operator()(const Delay& delay) const {
    return word(delay.direction, kDirections) + word(delay.where, kWheres);
  }
  std::string operator()(const Pause& pause) const { return word(pause.frozen, kCounters); }
  std::string operator()(const Kill& kill) const { return word(kill.process, kProcesses); }
  std::string operator()(const Hang& hang) const { return word(hang.process, kProcesses); }
  std::string operator()(const Rogue& rogue) const { return word(rogue.does, kRogueries); }
  std::string operator()(const Disk& disk) const {
    return word(disk.side, kSides) + word(disk.fault, kDiskFaults);
  }
  std::string operator()(const Load& load) const {
    return word(load.on_host, kSides) + (load.real_time ? " real_time" : "");
  }
  std::string operator()(const Quota& quota) const { return word(quota.process, kProcesses); }
  std::string operator()(const Gaps& gaps) const { return word(gaps.process, kProcesses); }
  std::string operator()(const FileLoss& loss) const {
    return word(loss.file, kFiles) + word(loss.fault, kFileFaults);
  }
  std::string operator()(const auto& /*other*/) const { return {}; }
};

}  // namespace

std::string_view Event::kind() const { return kinds().at(action.index()).name; }

std::string Event::label() const { return std::string(kind()) + std::visit(Detail{}, action); }

bool Event::stops(Process process) const {
  return (as<Kill>() != nullptr && as<Kill>()->process == process) ||
         (as<Hang>() != nullptr && as<Hang>()->process == process);
}

bool Event::ends_epoch() const {
  return (as<FileLoss>() != nullptr && as<FileLoss>()->file != FileLoss::File::kRing) ||
         (as<Kill>() != nullptr && as<Kill>()->recreate_regions);
}

bool Event::takes_cpu() const {
  return as<Load>() != nullptr || as<Quota>() != nullptr ||
         (as<Gaps>() != nullptr && as<Gaps>()->process != Process::kVcpu);
}

Event read_event(const Table& table, const Scenario& scenario) {
  Event event{.action = kind_of(table).read(table), .line = table.line()};
  if (strikes_daemon(event) && table.has("guests"))
    table.refuse("guests", "does not go with process = \"host\"");
  if (event.stops(Process::kStandby) && !scenario.standby)
    table.refuse("process", "needs standby = true at the top of the file");
  if (event.stops(Process::kStandby) && table.has("guests"))
    table.refuse("guests", "does not go with process = \"standby\"");
  if (const auto* const clock = event.as<SystemClock>();
      clock != nullptr && scenario.on_tai &&
      (clock->rate_ppm != 0 || clock->step != Nanos{0} || clock->tai_offset))
    table.refuse("kind",
                 R"(cannot change TAI with reference = "tai"; an event of kind "reference" steers that)");
  if (leaps(event) && (table.has("every") || std::ranges::any_of(scenario.events, leaps)))
    table.refuse("leap", "may come only once in a scenario");
  event.guests = guests_key(table, scenario.guests.size());
  read_times(table, scenario.length, event);
  return event;
}

}  // namespace cotime::sim
