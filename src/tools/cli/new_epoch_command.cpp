#include <fmt/format.h>

#include <algorithm>
#include <list>
#include <thread>

#include "common/base/errors.h"
#include "common/control/control.h"
#include "monitor/condition.h"
#include "protocol/regions/regions.h"
#include "protocol/regions/replacement.h"
#include "tools/cli/commands.h"
#include "tools/cli/region_paths.h"
#include "tools/cli/text.h"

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
  bool force = false;
  bool json = false;
};

records::GuestReport report_in(const GuestRegion& region) {
  return region.report.read().value_or(records::GuestReport{});
}

// The region may be lost before the agent has read it. A full folder must not keep the consent from that one.
void leave_beside(const std::filesystem::path& region, const transport::HostConsent& consent) try {
  const auto path = regions::consent_path(region);
  regions::remove_entry(path);
  regions::create_entry(path, {reinterpret_cast<const char*>(&consent), sizeof consent}, sizeof consent,
                        0600);
} catch (const std::system_error& error) {
  fmt::print(stderr, "cotime: {}; the consent is in the region alone\n", error.what());
}

// A consent stays in the region until the agent has acted on it, or found that it does not need it.
class Consents {
 public:
  void give(const std::filesystem::path& folder, const std::string& name);

  // By name: whether each has "started", and its "epoch"; null for one that does not answer.
  [[nodiscard]] json await();

 private:
  struct Asked {
    std::string name;
    platform::Mapping mapping;
    std::uint64_t timescale;
    std::uint64_t epoch;
  };

  json results_ = json::object();
  std::list<Asked> asked_;
};

void Consents::give(const std::filesystem::path& folder, const std::string& name) {
  auto mapping = regions::map_region<GuestRegion>(existing_region(folder, name), platform::Access::kWrite);
  auto& region = mapping.as<GuestRegion>();
  const std::uint64_t epoch = report_in(region).epoch;
  const monitor::Condition condition = monitor::condition_of(region, false, monitor::reference_now(region));
  if (condition.may_be_synced() || condition.state == monitor::State::kAbsent) {
    results_[name] = {{"started", false}, {"epoch", epoch}};
    return;
  }
  const std::uint64_t timescale = region.host_status.timescale;
  if (timescale == 0) throw std::runtime_error("no daemon has served " + name + " yet");
  const transport::HostConsent consent = regions::give_consent(mapping, epoch);
  leave_beside(mapping.path(), consent);  // Any sooner, it would pass for one that has been answered.
  results_[name] = nullptr;
  asked_.push_back({name, std::move(mapping), timescale, epoch});
}

json Consents::await() {
  for (const auto give_up = std::chrono::steady_clock::now() + kPatience;
       !asked_.empty() && std::chrono::steady_clock::now() < give_up;) {
    std::this_thread::sleep_for(2ms);
    asked_.remove_if([&](const Asked& guest) {
      auto& region = guest.mapping.as<GuestRegion>();
      if (region.host_status.consented_timescale == guest.timescale) return false;
      const std::uint64_t epoch = report_in(region).epoch;
      if (epoch == 0) return false;
      regions::settle_consent(guest.mapping.path(), region);
      results_[guest.name] = {{"started", epoch != guest.epoch}, {"epoch", epoch}};
      return true;
    });
  }
  return results_;
}

std::string result_text(const json& result) {
  if (result.is_null())
    return "the guest or the daemon does not answer; the guest has consent for when they do";
  if (result.at("started") == false) return "Nothing was done: this guest is not waiting for a new epoch.";
  return fmt::format("Epoch {} has begun. Earlier times do not compare with later ones.",
                     result.at("epoch").dump());
}

int start_in_all(const NewEpochArguments& arguments) {
  Consents consents;
  int worst = kExitFine;
  for (const std::string& name : regions::guest_names(arguments.regions)) {
    // One guest that has ruined its own region must not leave the others waiting.
    worst = std::max(worst, exit_code_of("cotime", [&] {
                       consents.give(arguments.regions, name);
                       return kExitFine;
                     }));
  }
  const json results = consents.await();
  std::vector<Row> rows;
  for (const auto& guest : results.items()) rows.push_back({guest.key(), result_text(guest.value())});
  arguments.json ? print_json({{"guests", results}}) : fmt::print("{}", table(rows));
  if (std::ranges::any_of(results, &json::is_null)) return kExitCannotRun;
  if (worst != kExitFine) return worst;
  return std::ranges::any_of(results, [](const json& result) { return result.at("started") == true; })
             ? kExitFine
             : kExitCheckFailed;
}

// Scripts take the exit code of any other failure to mean that the consent stands. A request that waits for
// a stopped agent cannot be taken back, so a harmless one goes first.
json ask_agent(const NewEpochArguments& arguments) {
  const auto not_given = [](const std::runtime_error& error) {
    return BadInput(
        fmt::format("{}; no consent stands, so run this again once the agent runs", error.what()));
  };
  try {
    static_cast<void>(control::call(arguments.clock, {{"command", "status"}}, kPatience));
  } catch (const std::runtime_error& error) {
    throw not_given(error);
  }
  try {
    return control::call(arguments.clock, {{"command", "new-epoch"}, {"force", arguments.force}}, kPatience);
  } catch (const control::Undelivered& error) {
    throw not_given(error);
  } catch (const control::Unreachable& error) {
    throw std::runtime_error(
        fmt::format("{}; the consent was sent and may take effect, but run this again if the agent restarts",
                    error.what()));
  }
}

int start_new_epoch(const Command& command, const NewEpochArguments& arguments) {
  const bool named = !arguments.name.empty();
  if ((named && arguments.all) || command.given(named || arguments.all ? "--clock" : "--regions"))
    throw BadInput("on a host, give a guest's name or --all; in a guest, give at most --clock");
  if (arguments.force && (named || arguments.all)) throw BadInput("--force works only in the guest");
  if (arguments.all) return start_in_all(arguments);
  Consents consents;
  if (named) consents.give(arguments.regions, arguments.name);
  const json result = named ? consents.await().at(arguments.name) : ask_agent(arguments);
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
      .flag("--force", arguments.force, "In a guest: also if only an application stands ahead")
      .clock(arguments.clock)
      .regions(arguments.regions)
      .json(arguments.json)
      .runs([command, &arguments] { return start_new_epoch(command, arguments); });
}

}  // namespace cotime::cli
