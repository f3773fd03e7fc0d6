#include <fmt/format.h>

#include <optional>
#include <thread>

#include "common/base/errors.h"
#include "common/control/control.h"
#include "tools/cli/commands.h"
#include "tools/cli/pcap_file.h"
#include "tools/cli/text.h"

namespace cotime::cli {
namespace {

using namespace std::chrono_literals;

struct CaptureArguments {
  std::filesystem::path clock;
  std::filesystem::path file;
  double seconds = 1;
  bool json = false;
};

int capture(const CaptureArguments& arguments) {
  const bool piped = arguments.file == "-";
  if (piped && arguments.json) throw BadInput("--json and the capture cannot both go to stdout");

  // Asked first, so that an agent that is not there costs nobody an earlier capture.
  nlohmann::json reply = control::call(arguments.clock, {{"command", "capture"}});
  PcapFile file(arguments.file);
  std::uint64_t exchanges = 0;
  std::uint64_t missed = 0;
  const auto end = std::chrono::steady_clock::now() + std::chrono::duration<double>(arguments.seconds);
  const std::uint64_t agent = reply.value("agent", std::uint64_t{0});
  // A reply holds only so many, so what the agent has when the time is up may take several.
  for (std::optional<std::uint64_t> last; !last || reply.at("next") < *last;) {
    if (reply.at("exchanges").empty() || reply.at("next") == reply["end"]) std::this_thread::sleep_for(100ms);
    const bool over = std::chrono::steady_clock::now() >= end;
    reply = control::call(arguments.clock, {{"command", "capture"}, {"from", reply.at("next")}});
    if (reply.value("agent", std::uint64_t{0}) != agent)
      throw std::runtime_error("the agent was restarted, so the capture ends early");
    if (over && !last) last = reply.value("end", reply.at("next").get<std::uint64_t>());
    file.append(reply.at("exchanges"));
    exchanges += reply.at("exchanges").size();
    missed += reply.at("missed").get<std::uint64_t>();
  }

  if (arguments.json) {
    print_json({{"file", arguments.file.string()}, {"exchanges", exchanges}, {"missed", missed}});
  } else {
    fmt::print(piped ? stderr : stdout, "Captured {} exchanges of four messages, and missed {}.\n", exchanges,
               missed);
  }
  return exchanges > 0 ? kExitFine : kExitCheckFailed;
}

}  // namespace

void add_capture_command(Command& tool) {
  Command command = tool.subcommand("capture", "Record the guest's exchanges in a pcap file");
  auto& arguments = command.arguments<CaptureArguments>();
  command.option("file", arguments.file, "Where to write, or - for stdout")
      .required()
      .seconds("--seconds", arguments.seconds, 0.001, 86400, "For how long")
      .clock(arguments.clock)
      .json(arguments.json)
      .runs([&arguments] { return capture(arguments); });
}

}  // namespace cotime::cli
