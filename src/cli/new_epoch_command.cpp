#include <fmt/format.h>

#include <algorithm>
#include <list>
#include <thread>

#include "base/errors.h"
#include "cli/commands.h"
#include "cli/region_paths.h"
#include "cli/text.h"
#include "control/control.h"
#include "monitor/condition.h"
#include "transport/regions.h"

namespace cotime::cli {
namespace {

using namespace std::chrono_literals;
using nlohmann::json;
using transport::GuestRegion;

constexpr auto kPatience = 5s;

struct NewEpochArguments {
  std::string name;
  std::filesystem::path clock;
  std::filesystem::path regions;
  bool all = false;
  bool json = false;
};

// By name: whether each has "started", and its "epoch"; null for one that does not answer. A consent stays in
// the region until the agent has acted on it, or found that it does not need it.
json consent_from_host(const std::filesystem::path& folder, const std::vector<std::string>& names) {
  struct Asked {
    std::string name;
    platform::Mapping mapping;
    std::uint64_t timescale;
    std::uint64_t epoch;
  };
  const auto epoch_in = [](const GuestRegion& region) {
    return region.report.read().value_or(records::GuestReport{}).epoch;
  };
  json results = json::object();
  std::list<Asked> asked;
  for (const std::string& name : names) {
    auto mapping =
        transport::map_region<GuestRegion>(existing_region(folder, name), platform::Access::kWrite);
    auto& region = mapping.as<GuestRegion>();
    const std::uint64_t epoch = epoch_in(region);
    const monitor::Condition condition = monitor::condition_of(region, false, monitor::reference_now(region));
    results[name] = nullptr;
    if (condition.synced() || condition.state == monitor::State::kAbsent) {
      results[name] = {{"started", false}, {"epoch", epoch}};
    } else {
      const std::uint64_t timescale = region.host_status.timescale;
      if (timescale == 0) throw std::runtime_error("no daemon has served " + name + " yet");
      region.host_status.consented_timescale = timescale;
      asked.push_back({name, std::move(mapping), timescale, epoch});
    }
  }
  for (const auto give_up = std::chrono::steady_clock::now() + kPatience;
       !asked.empty() && std::chrono::steady_clock::now() < give_up;) {
    std::this_thread::sleep_for(2ms);
    asked.remove_if([&](const Asked& guest) {
      const auto& region = guest.mapping.as<GuestRegion>();
      const bool answered = region.host_status.consented_timescale != guest.timescale;
      const std::uint64_t epoch = epoch_in(region);
      if (epoch == 0 || (!answered && epoch == guest.epoch)) return false;
      results[guest.name] = {{"started", epoch != guest.epoch}, {"epoch", epoch}};
      return true;
    });
  }
  return results;
}

std::string result_text(const json& result) {
  if (result.is_null())
    return "the guest or the daemon does not answer; the guest has consent for when they do";
  if (result.at("started") == false) return "Nothing was done: this guest is not waiting for a new epoch.";
  return fmt::format("Epoch {} has begun. Earlier times do not compare with later ones.",
                     result.at("epoch").dump());
}

int start_in_all(const NewEpochArguments& arguments) {
  const json results = consent_from_host(arguments.regions, transport::guest_names(arguments.regions));
  std::vector<Row> rows;
  for (const auto& guest : results.items()) rows.push_back({guest.key(), result_text(guest.value())});
  arguments.json ? print_json({{"guests", results}}) : fmt::print("{}", table(rows));
  if (std::ranges::any_of(results, &json::is_null)) return kExitCannotRun;
  return std::ranges::any_of(results, [](const json& result) { return result.at("started") == true; })
             ? kExitFine
             : kExitCheckFailed;
}

int start_new_epoch(const Command& command, const NewEpochArguments& arguments) {
  const bool named = !arguments.name.empty();
  if ((named && arguments.all) || command.given(named || arguments.all ? "--clock" : "--regions"))
    throw BadInput("on a host, give a guest's name or --all; in a guest, give at most --clock");
  if (arguments.all) return start_in_all(arguments);
  const json result = named ? consent_from_host(arguments.regions, {arguments.name}).at(arguments.name)
                            : control::call(arguments.clock, {{"command", "new-epoch"}}, kPatience);
  if (result.is_null()) throw std::runtime_error(result_text(result));
  arguments.json ? print_json(result) : fmt::print("{}\n", result_text(result));
  return result.at("started") == true ? kExitFine : kExitCheckFailed;
}

}  // namespace

void add_new_epoch_command(Command& tool) {
  Command command = tool.subcommand("new-epoch", "Let a guest that is far ahead of its host start afresh");
  auto& arguments = command.arguments<NewEpochArguments>();
  command.option("name", arguments.name, "On a host: the guest")
      .flag("--all", arguments.all, "On a host: every guest that waits for it")
      .clock(arguments.clock)
      .regions(arguments.regions)
      .json(arguments.json)
      .runs([command, &arguments] { return start_new_epoch(command, arguments); });
}

}  // namespace cotime::cli
