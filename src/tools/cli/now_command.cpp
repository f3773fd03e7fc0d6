#include <fmt/format.h>

#include "common/base/errors.h"
#include "tools/cli/commands.h"
#include "tools/cli/reading.h"
#include "tools/cli/text.h"

namespace cotime::cli {
namespace {

struct NowArguments {
  std::filesystem::path clock;
  bool json = false;
};

int show_now(const NowArguments& arguments) {
  const nlohmann::json reading = take_any_reading(arguments.clock);
  if (arguments.json) {
    print_json(reading);
  } else {
    fmt::print("{} s +/- {}  {}", seconds_text(reading.at("time_ns")), span(reading, "error_ns"),
               reading.at("status").get<std::string>());
    if (reading.contains("utc_ns")) {
      fmt::print("  {} +/- {}  {}", utc_text(reading.at("utc_ns")), span(reading, "utc_error_ns"),
                 reading.at("utc_status").get<std::string>());
    }
    if (reading.contains("host_clock"))
      fmt::print("  (host's clock {})", host_clock_text(reading.at("host_clock")));
    fmt::print("\n");
  }
  return kExitFine;
}

}  // namespace

void add_now_command(Command& tool) {
  Command command = tool.subcommand("now", "Read the guest's clock once, as an application does");
  auto& arguments = command.arguments<NowArguments>();
  command.clock(arguments.clock).json(arguments.json).runs([&arguments] { return show_now(arguments); });
}

}  // namespace cotime::cli
