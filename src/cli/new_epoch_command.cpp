#include <fmt/format.h>

#include <thread>

#include "base/errors.h"
#include "cli/commands.h"
#include "cli/region_paths.h"
#include "cli/text.h"
#include "control/control.h"
#include "transport/regions.h"

namespace cotime::cli {
namespace {

using namespace std::chrono_literals;

struct Arguments {
  std::string name;
  std::filesystem::path clock;
  std::filesystem::path regions;
  bool json = false;
};

// The consent stays in the region until the agent has acted on it, or found that it does not need it.
nlohmann::json consent_from_host(const Arguments& arguments) {
  const auto path = existing_region(arguments.regions, arguments.name);
  const auto mapping = transport::map_region<transport::GuestRegion>(path, platform::Access::kWrite);
  auto& region = mapping.as<transport::GuestRegion>();
  const std::uint64_t timescale = region.host_status.timescale;
  if (timescale == 0) throw std::runtime_error("no daemon has served this guest yet");

  const auto epoch = [&] { return region.report.read().value_or(records::GuestReport{}).epoch; };
  const std::uint64_t before = epoch();
  region.host_status.consented_timescale = timescale;
  for (const auto give_up = std::chrono::steady_clock::now() + 5s;
       std::chrono::steady_clock::now() < give_up;) {
    std::this_thread::sleep_for(10ms);
    const bool answered = region.host_status.consented_timescale != timescale;
    if (const std::uint64_t now = epoch(); now != 0 && (answered || now != before))
      return {{"started", now != before}, {"epoch", now}};
  }
  throw std::runtime_error("the guest or the daemon does not answer; the guest has consent for when they do");
}

int start_new_epoch(const Command& command, const Arguments& arguments) {
  if (command.given(arguments.name.empty() ? "--regions" : "--clock"))
    throw BadInput("on a host, give the guest's name; in a guest, give at most --clock");
  const nlohmann::json result = arguments.name.empty()
                                    ? control::call(arguments.clock, {{"command", "new-epoch"}}, 5s)
                                    : consent_from_host(arguments);
  const bool started = result.at("started");
  if (arguments.json) {
    print_json(result);
  } else if (started) {
    fmt::print("Epoch {} has begun. Earlier times do not compare with later ones.\n",
               result.at("epoch").dump());
  } else {
    fmt::print("Nothing was done: this guest is not waiting for a new epoch.\n");
  }
  return started ? kExitFine : kExitCheckFailed;
}

}  // namespace

void add_new_epoch_command(Command& tool) {
  Command command = tool.subcommand("new-epoch", "Let a guest that is far ahead of its host start afresh");
  auto& arguments = command.arguments<Arguments>();
  command.option("name", arguments.name, "On a host: the guest")
      .clock(arguments.clock)
      .regions(arguments.regions)
      .json(arguments.json)
      .runs([command, &arguments] { return start_new_epoch(command, arguments); });
}

}  // namespace cotime::cli
