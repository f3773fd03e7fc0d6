#include <unistd.h>

#include <filesystem>
#include <string>

#include "common/base/errors.h"
#include "common/platform/procfs.h"
#include "tools/cli/commands.h"

namespace cotime::cli {

void add_sim_command(Command& tool) {
  // Only for the help text: main() hands over before any parsing.
  static_cast<void>(tool.subcommand("sim", "Run a scenario on a simulated host, and check every promise"));
}

void become_simulator(char** arguments) {
  const auto prefix = platform::installed_prefix();
  std::string program = prefix / "libexec/cotime/cotime-sim";
  arguments[0] = program.data();
  ::execv(program.c_str(), arguments);
  throw_errno("cannot start " + program);
}

}  // namespace cotime::cli
