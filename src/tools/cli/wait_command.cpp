#include <fmt/format.h>

#include <cmath>

#include "common/base/errors.h"
#include "tools/cli/commands.h"
#include "tools/cli/reading.h"
#include "tools/cli/text.h"

namespace cotime::cli {
namespace {

struct WaitArguments {
  std::filesystem::path clock;
  double timeout_s = HUGE_VAL;
  double margin_s = 0;
  bool json = false;
};

int wait_for_clock(const WaitArguments& arguments) {
  const std::string lack = wait_until_synced(arguments.clock, arguments.margin_s, arguments.timeout_s);
  if (arguments.json) print_json({{"synced", lack.empty()}, {"cause", lack}});
  if (lack.empty()) return kExitFine;
  fmt::print(stderr, "cotime: after {} s, {}\n", arguments.timeout_s, lack);
  return kExitCheckFailed;
}

}  // namespace

void add_wait_command(Command& tool) {
  constexpr double kLongestMarginS = 3600;  // The most that max_unchecked_s may be.
  Command command = tool.subcommand("wait", "Wait until the guest's clock is SYNCED");
  auto& arguments = command.arguments<WaitArguments>();
  command.clock(arguments.clock)
      .seconds("--timeout", arguments.timeout_s, 0, HUGE_VAL, "Exit 1 after this many seconds")
      .seconds("--margin", arguments.margin_s, 0, kLongestMarginS,
               "Wait also until SYNCED would last this many seconds with no more help")
      .json(arguments.json)
      .runs([&arguments] { return wait_for_clock(arguments); });
}

}  // namespace cotime::cli
