#include <fmt/format.h>

#include "base/errors.h"
#include "cli/commands.h"
#include "cli/diagnosis.h"
#include "cli/survey.h"
#include "cli/text.h"

namespace cotime::cli {
namespace {

struct Arguments {
  Subject subject;
  bool json = false;
};

int examine(const Command& command, Arguments& arguments) {
  const nlohmann::json survey = arguments.subject.survey(command);
  nlohmann::json links = nlohmann::json::array();
  std::vector<Row> rows;
  bool ok = true;
  for (const Finding& finding : diagnose(survey)) {
    ok = ok && finding.health != Health::kBroken;
    links.push_back({{"link", finding.link},
                     {"health", name(finding.health)},
                     {"detail", finding.detail},
                     {"fix", finding.fix},
                     {"guests", finding.guests}});
    rows.push_back({finding.link, std::string(name(finding.health)), summary(finding)});
    if (!finding.fix.empty()) rows.push_back({"", "", "Fix: " + finding.fix});
  }
  if (arguments.json) {
    print_json({{"side", survey.at("side")}, {"ok", ok}, {"links", links}});
  } else {
    fmt::print("{}", table(rows));
  }
  return ok ? kExitFine : kExitCheckFailed;
}

}  // namespace

void add_doctor_command(Command& tool) {
  Command command = tool.subcommand("doctor", "Check each link from the reference to the application");
  auto& arguments = command.arguments<Arguments>();
  arguments.subject.declare(command);
  command.json(arguments.json).runs([command, &arguments] { return examine(command, arguments); });
}

}  // namespace cotime::cli
