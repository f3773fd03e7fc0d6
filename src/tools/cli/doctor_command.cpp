#include <fmt/format.h>

#include "common/base/errors.h"
#include "tools/cli/cell_checks.h"
#include "tools/cli/cell_survey.h"
#include "tools/cli/commands.h"
#include "tools/cli/diagnosis.h"
#include "tools/cli/free_core.h"
#include "tools/cli/survey.h"
#include "tools/cli/text.h"

namespace cotime::cli {
namespace {

struct DoctorArguments {
  Subject subject;
  bool cell = false;
  bool json = false;
};

int examine(const Command& command, DoctorArguments& arguments) {
  if (arguments.cell) arguments.subject.prefer_guest();  // The axes run there.
  nlohmann::json survey = arguments.subject.survey(command);
  add_cell_facts(survey);
  std::vector<Finding> findings = diagnose(survey);
  if (const auto daemon = survey.value("daemon", nlohmann::json::object()).value("pid", nlohmann::json());
      daemon.is_number()) {
    if (const auto lack = lack_of_free_core(daemon.get<pid_t>())) findings.push_back(*lack);
  }
  const std::vector<Finding> cell = check_cell(survey);
  if (arguments.cell) {
    findings.insert(findings.end(), cell.begin(), cell.end());
  } else if (!any_broken(findings)) {
    findings.push_back(mention_cell(cell));
  }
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
  command.flag("--cell", arguments.cell,
               "Also require all that axes need to fire together with other hosts'");
  command.json(arguments.json).runs([command, &arguments] { return examine(command, arguments); });
}

}  // namespace cotime::cli
