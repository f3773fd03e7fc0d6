#include <fmt/format.h>

#include "base/errors.h"
#include "cli/commands.h"
#include "cli/text.h"
#include "control/control.h"

namespace cotime::cli {
namespace {

using namespace std::chrono_literals;

struct Arguments {
  std::filesystem::path clock;
  bool json = false;
};

int start_new_epoch(const Arguments& arguments) {
  const nlohmann::json result = control::call(arguments.clock, {{"command", "new-epoch"}}, 5s);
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
  Command command =
      tool.subcommand("new-epoch", "Let a guest that is far ahead of a new host boot start afresh");
  auto& arguments = command.arguments<Arguments>();
  command.clock(arguments.clock).json(arguments.json).runs([&arguments] {
    return start_new_epoch(arguments);
  });
}

}  // namespace cotime::cli
