// cotime attach and cotime detach: edit a VM's definition, through libvirt or in a file.
#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <nlohmann/json.hpp>

#include "common/base/errors.h"
#include "common/platform/held_folder.h"
#include "hypervisor/attachment.h"
#include "hypervisor/definition_file.h"
#include "hypervisor/hypervisor.h"
#include "hypervisor/pmem_room.h"
#include "tools/cli/commands.h"
#include "tools/cli/text.h"

namespace cotime::cli {
namespace {

using nlohmann::json;

struct AttachArguments {
  std::string name;
  std::filesystem::path xml;
  bool all = false;
  std::string carrier;
  bool may_change_epoch = false;
  std::int64_t tsc_hz = 0;
  std::string uri;
  std::filesystem::path regions;
  bool regions_given = false;
  bool json = false;
};

// Connects when first asked to. A file often needs no libvirt at all.
class Libvirt {
 public:
  explicit Libvirt(std::string uri) : uri_(std::move(uri)) {}

  vm::Hypervisor* operator->() {
    if (!hypervisor_) hypervisor_ = vm::connect(uri_);
    return hypervisor_.get();
  }

 private:
  std::string uri_;
  std::unique_ptr<vm::Hypervisor> hypervisor_;
};

struct Edit {
  std::string_view state;                     // What a VM is afterwards.
  std::function<bool(vm::Definition&)> make;  // False if there was nothing to change.
};

void say(const AttachArguments& arguments, const json& result) {
  if (arguments.json) return;
  fmt::print("{} is {}.{}\n", result["name"].get<std::string>(), result["state"].get<std::string>(),
             result["restart_needed"]
                 ? " That takes effect once it is shut down and started; a reboot is not enough."
                 : "");
}

json edit_domain(Libvirt& libvirt, const vm::Domain& domain, const Edit& edit) {
  if (!domain.persistent) {
    throw BadInput(
        fmt::format("{} is transient, so libvirt has no definition to change. Give the file that "
                    "it is created from, with --xml FILE",
                    domain.name));
  }
  vm::Definition definition(domain.next_xml);
  if (edit.make(definition)) {
    libvirt->define(definition.xml());
    vm::Definition kept(libvirt->domain(domain.uuid).next_xml);
    if (vm::claim_controllers(kept, definition)) libvirt->define(kept.xml());
  }
  const bool restart =
      (domain.running || domain.saved) && !vm::attached_alike(vm::Definition(domain.xml), definition);
  return {{"name", domain.name}, {"uuid", domain.uuid}, {"state", edit.state}, {"restart_needed", restart}};
}

json edit_file(const std::filesystem::path& file, const Edit& edit) try {
  vm::Definition definition = vm::read_definition(file);
  if (edit.make(definition) || file == "-") vm::write_definition(file, definition);
  return {{"name", definition.name()}, {"file", file}, {"state", edit.state}, {"restart_needed", false}};
} catch (const BadInput& error) {
  throw BadInput(fmt::format("{}: {}", file == "-" ? "standard input" : file.string(), error.what()));
}

int edit_all(const AttachArguments& arguments, Libvirt& libvirt, const Edit& edit) {
  json results = json::array();
  int worst = kExitFine;
  for (const vm::Domain& domain : libvirt->domains()) {
    if (!domain.persistent && vm::Definition(domain.xml).devices()) continue;  // Its file has been attached.
    // One VM that cannot be attached must not keep the others from it.
    worst = std::max(worst, exit_code_of(("cotime: " + domain.name).c_str(), [&] {
                       say(arguments, results.emplace_back(edit_domain(libvirt, domain, edit)));
                       return kExitFine;
                     }));
  }
  if (arguments.json) print_json({{"vms", results}});
  if (!arguments.json && results.empty() && worst == kExitFine) fmt::print("libvirt has no VM to attach.\n");
  return worst;
}

int run(const AttachArguments& arguments, Libvirt& libvirt, const Edit& edit) {
  if (arguments.all) return edit_all(arguments, libvirt, edit);
  if (arguments.xml == "-" && arguments.json) throw BadInput("--xml - prints the definition, and so no JSON");
  const json result = arguments.xml.empty() ? edit_domain(libvirt, libvirt->domain(arguments.name), edit)
                                            : edit_file(arguments.xml, edit);
  if (arguments.json) print_json(result);
  if (arguments.xml != "-") say(arguments, result);
  return kExitFine;
}

void require_one_choice(const AttachArguments& arguments, std::string_view choices) {
  if (std::ranges::count(std::array{!arguments.name.empty(), !arguments.xml.empty(), arguments.all}, true) !=
      1)
    throw BadInput(fmt::format("give one of {}", choices));
}

int attach(const AttachArguments& arguments) {
  require_one_choice(arguments, "a VM's name, --xml FILE and --all");
  vm::require_plausible_tsc_hz(arguments.tsc_hz);
  vm::Attachment asked{.regions = platform::honest_path(arguments.regions),
                       .may_change_epoch = arguments.may_change_epoch,
                       .tsc_hz = arguments.tsc_hz,
                       .tsc_hz_is_chosen = arguments.tsc_hz != 0};
  if (!arguments.carrier.empty()) asked.carrier = vm::carrier_named(arguments.carrier);
  Libvirt libvirt(arguments.uri);
  asked.trial = [&libvirt](const std::string& xml) { return libvirt->try_start(xml); };
  const auto make = [&](vm::Definition& definition) {
    if (asked.tsc_hz == 0 && vm::lacks_tsc_hz(definition))
      asked.tsc_hz = vm::host_tsc_hz(libvirt->capabilities());
    vm::Attachment attachment = asked;
    // Nobody who attaches the rest of a host means to take away what was chosen for single VMs.
    if (const auto devices = definition.devices(); devices && arguments.all) {
      if (arguments.carrier.empty()) attachment.carrier = devices->carrier;
      if (!arguments.regions_given) attachment.regions = definition.regions();
      attachment.may_change_epoch |= definition.may_change_epoch();
    }
    const std::string before = definition.xml();
    vm::attach(definition, attachment);
    if (const auto hz = vm::fixed_tsc_hz(definition);
        asked.tsc_hz_is_chosen && hz != 0 && hz != asked.tsc_hz) {
      fmt::print(stderr,
                 "cotime: {:?} keeps the TSC frequency of {} Hz that its own <timer> sets, so --tsc-hz is "
                 "not used\n",
                 definition.name(), hz);
    }
    if (const std::string cost = vm::cost_of_room(definition); !cost.empty())
      fmt::print(stderr, "cotime: {:?} {}\n", definition.name(), cost);
    return definition.xml() != before;
  };
  return run(arguments, libvirt, {"attached", make});
}

int detach(const AttachArguments& arguments) {
  require_one_choice(arguments, "a VM's name and --xml FILE");
  Libvirt libvirt(arguments.uri);
  return run(arguments, libvirt, {"detached", vm::detach});
}

Command& choose_vm(Command& command, AttachArguments& arguments) {
  return command.option("name", arguments.name, "The VM's name or UUID")
      .option(
          "--xml", arguments.xml,
          "Instead, rewrite this file, from which a transient VM is created; - for standard input and output")
      .connect(arguments.uri)
      .json(arguments.json);
}

}  // namespace

void add_attach_commands(Command& tool) {
  auto attaching = tool.subcommand("attach", "On a host: give a libvirt VM what it needs for cotime");
  auto& arguments = attaching.arguments<AttachArguments>();
  choose_vm(attaching, arguments)
      .flag("--all", arguments.all, "Instead, every VM that libvirt has a definition of")
      .option("--carrier", arguments.carrier,
              "pmem, the default; nvdimm for a QEMU that lacks it; or ivshmem for the shared ring as well")
      .flag("--may-change-epoch", arguments.may_change_epoch,
            "Let its clock be set back when it is resumed on another host, or after this one's reboot")
      .option("--tsc-hz", arguments.tsc_hz,
              "Its TSC frequency, unless it has its own; by default this host's")
      .regions(arguments.regions)
      .runs([&arguments, attaching] {
        arguments.regions_given = attaching.given("--regions");
        return attach(arguments);
      });

  auto detaching =
      tool.subcommand("detach", "On a host: take cotime's devices and settings out of a libvirt VM");
  choose_vm(detaching, arguments).runs([&arguments] { return detach(arguments); });
}

}  // namespace cotime::cli
