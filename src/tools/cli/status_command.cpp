#include <fmt/format.h>
#include <unistd.h>

#include <cstdio>
#include <thread>

#include "common/base/errors.h"
#include "tools/cli/commands.h"
#include "tools/cli/reading.h"
#include "tools/cli/status_text.h"
#include "tools/cli/survey.h"
#include "tools/cli/text.h"
#include "tools/cli/top/live.h"

namespace cotime::cli {
namespace {

struct StatusArguments {
  Subject subject;
  bool json = false;
  bool watch = false;
  double interval_s = 1;
};

void show(const nlohmann::json& survey, const StatusArguments& arguments) {
  if (arguments.json) return print_json(survey);
  fmt::print("{}{}", status_text(survey), arguments.watch ? "\n" : "");
}

int show_status(const Command& command, StatusArguments& arguments) {
  arguments.subject.prefer_guest();  // It gives no verdict, and scripts read its keys.
  if (arguments.watch && !arguments.json && ::isatty(STDOUT_FILENO) != 0) {
    top::watch([&] { return arguments.subject.survey(command); }, top::Interval{arguments.interval_s});
    return kExitFine;
  }
  for (;;) {
    const nlohmann::json survey = arguments.subject.survey(command);
    // With neither an agent nor a page there is nothing to describe, so fail as `cotime now` does.
    if (!arguments.watch && survey.contains("agent_problem") && survey.contains("page_problem"))
      static_cast<void>(take_reading(survey.at("clock").get<std::string>()));
    show(survey, arguments);
    if (std::fflush(stdout) != 0) throw_errno("cannot write the status");
    if (!arguments.watch) return kExitFine;
    std::this_thread::sleep_for(std::chrono::duration<double>(arguments.interval_s));
  }
}

}  // namespace

void add_status_command(Command& tool) {
  Command command = tool.subcommand("status", "On a host, a row for each guest; in a guest, its own detail");
  auto& arguments = command.arguments<StatusArguments>();
  arguments.subject.declare(command);
  command.json(arguments.json)
      .flag("--watch", arguments.watch, "Print it again and again; in a terminal, show `cotime top`")
      .seconds("--interval", arguments.interval_s, 0.1, 3600, "Seconds between updates")
      .runs([command, &arguments] { return show_status(command, arguments); });
}

}  // namespace cotime::cli
