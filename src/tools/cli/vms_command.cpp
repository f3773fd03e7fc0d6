// cotime vms: the attached VMs, as libvirt and the hook know them.
#include <fmt/format.h>

#include "common/base/errors.h"
#include "hypervisor/attached_vms.h"
#include "tools/cli/commands.h"
#include "tools/cli/text.h"

namespace cotime::cli {
namespace {

struct VmsArguments {
  std::string uri;
  vm::Places places;
  bool json = false;
};

std::string launch_text(const nlohmann::json& row) {
  if (!row["running"])
    return row["trouble"].is_null() ? "shut off" : "shut off: " + row["trouble"].get<std::string>();
  if (!row["vouched"]) return "not vouched for: " + row["trouble"].get<std::string>();
  if (row["no_stated_rate"].is_null()) return "vouched for, with a stated rate";
  return "vouched for, but with no stated rate: " + row["no_stated_rate"].get<std::string>();
}

int list_vms(const VmsArguments& arguments) {
  const nlohmann::json vms = vm::attached_vms(*vm::connect(arguments.uri), arguments.places);
  if (arguments.json) {
    print_json({{"vms", vms}});
    return kExitFine;
  }
  std::vector<Row> rows{{"VM", "GUEST", "CARRIER", "MAY CHANGE EPOCH", "LAUNCH"}};
  for (const auto& row : vms) {
    rows.push_back({row["name"], row["guest"].is_null() ? "-" : row["guest"].get<std::string>(),
                    row["carrier"], row["may_change_epoch"] ? "yes" : "no", launch_text(row)});
  }
  fmt::print("{}", vms.empty() ? "No VM is attached. Run `cotime attach NAME`.\n" : table(rows));
  for (const auto& row : vms) {
    if (row["agent_seen"] == false) {
      fmt::print("\n{} has no clock yet: no agent has used its region. In the guest, run `cotime doctor`.\n",
                 row["name"].get<std::string>());
    }
    if (!row["hazard"].is_null())
      fmt::print("\n{} is at risk: {}.\n", row["name"].get<std::string>(), row["hazard"].get<std::string>());
  }
  return kExitFine;
}

}  // namespace

void add_vms_command(Command& tool) {
  auto command =
      tool.subcommand("vms", "On a host: list the attached VMs, and say why any is not vouched for");
  auto& arguments = command.arguments<VmsArguments>();
  command.connect(arguments.uri)
      .option("--root", arguments.places.root, "Where the hook's folder run/ is")
      .json(arguments.json)
      .runs([&arguments] { return list_vms(arguments); });
}

}  // namespace cotime::cli
