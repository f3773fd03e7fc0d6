#include <fmt/format.h>

#include "base/errors.h"
#include "cli/commands.h"
#include "cli/diagnosis.h"
#include "cli/survey.h"
#include "cli/text.h"

namespace cotime::cli {
namespace {

struct DoctorArguments {
  Subject subject;
  bool json = false;
};

int examine(const Command& command, DoctorArguments& arguments) {
  const nlohmann::json survey = arguments.subject.survey(command);
  std::vector<Finding> findings = diagnose(survey);
  const bool ok = !any_broken(findings);
  if (arguments.json) {
    print_json({{"side", survey.at("side")},
                {"ok", ok},
                {"verdict", verdict_on(findings)},
                {"links", describe(findings)}});
  } else {
    std::erase_if(findings, [&](const Finding& finding) { return !ok && finding.grade == Grade::kUnknown; });
    fmt::print("{}\nVerdict: {}\n", findings_text(findings), verdict_on(findings));
  }
  return ok ? kExitFine : kExitCheckFailed;
}

}  // namespace

void add_doctor_command(Command& tool) {
  Command command = tool.subcommand("doctor", "Check each link from the reference to the application");
  auto& arguments = command.arguments<DoctorArguments>();
  arguments.subject.declare(command);
  command.json(arguments.json).runs([command, &arguments] { return examine(command, arguments); });
}

}  // namespace cotime::cli
