// cotime attach and cotime detach: edit a VM's definition through libvirt.
#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "base/errors.h"
#include "cli/commands.h"
#include "cli/region_paths.h"
#include "cli/text.h"
#include "vm/attachment.h"
#include "vm/hypervisor.h"

namespace cotime::cli {
namespace {

struct Arguments {
  std::string name;
  std::string carrier = "pmem";
  bool may_change_epoch = false;
  std::int64_t tsc_hz = 0;
  std::string uri;
  std::filesystem::path regions;
  bool json = false;
};

vm::Domain persistent_domain(vm::Hypervisor& hypervisor, const std::string& name) {
  vm::Domain domain = hypervisor.domain(name);
  if (!domain.persistent) {
    throw BadInput(fmt::format("{} is transient, so it has no definition to change", domain.name));
  }
  return domain;
}

int report(const Arguments& arguments, const vm::Domain& domain, std::string_view state, bool restart) {
  if (arguments.json) {
    print_json({{"name", domain.name}, {"uuid", domain.uuid}, {"state", state}, {"restart_needed", restart}});
  } else {
    fmt::print("{} is {}.{}\n", domain.name, state,
               restart ? " That takes effect once it is shut down and started; a reboot is not enough." : "");
  }
  return kExitFine;
}

int attach(const Arguments& arguments) {
  constexpr std::int64_t kLeastHz = 100'000'000;
  constexpr std::int64_t kMostHz = 100'000'000'000;
  if (arguments.tsc_hz != 0 && (arguments.tsc_hz < kLeastHz || arguments.tsc_hz > kMostHz)) {
    throw BadInput(fmt::format("--tsc-hz must be from {} to {}", kLeastHz, kMostHz));
  }
  vm::Attachment attachment{.carrier = vm::carrier_named(arguments.carrier),
                            .regions = canonical_folder(arguments.regions),
                            .may_change_epoch = arguments.may_change_epoch,
                            .tsc_hz = arguments.tsc_hz};
  const auto hypervisor = vm::connect(arguments.uri);
  if (attachment.tsc_hz == 0) attachment.tsc_hz = vm::host_tsc_hz(hypervisor->capabilities());
  const vm::Domain domain = persistent_domain(*hypervisor, arguments.name);
  vm::Definition definition(domain.next_xml);
  vm::attach(definition, attachment);
  hypervisor->define(definition.xml());
  return report(arguments, domain, "attached", domain.running);
}

int detach(const Arguments& arguments) {
  const auto hypervisor = vm::connect(arguments.uri);
  const vm::Domain domain = persistent_domain(*hypervisor, arguments.name);
  vm::Definition definition(domain.next_xml);
  if (vm::detach(definition)) hypervisor->define(definition.xml());
  return report(arguments, domain, "detached", domain.running && vm::Definition(domain.xml).devices());
}

}  // namespace

void add_attach_commands(Command& tool) {
  auto attaching = tool.subcommand("attach", "On a host: give a libvirt VM what it needs for cotime");
  auto& arguments = attaching.arguments<Arguments>();
  attaching.required("name", arguments.name, "The VM's name or UUID")
      .option("--carrier", arguments.carrier, "pmem, or ivshmem for the shared ring as well")
      .flag("--may-change-epoch", arguments.may_change_epoch,
            "Let its clock be set back when it is resumed on another host, or after this one's reboot")
      .option("--tsc-hz", arguments.tsc_hz, "Its TSC frequency, unless it has one; by default this host's")
      .option("--connect", arguments.uri, "libvirt's URI; $LIBVIRT_DEFAULT_URI, else qemu:///system")
      .regions(arguments.regions)
      .json(arguments.json)
      .runs([&arguments] { return attach(arguments); });

  tool.subcommand("detach", "On a host: take cotime's devices and settings out of a libvirt VM")
      .required("name", arguments.name, "The VM's name or UUID")
      .option("--connect", arguments.uri, "libvirt's URI; $LIBVIRT_DEFAULT_URI, else qemu:///system")
      .json(arguments.json)
      .runs([&arguments] { return detach(arguments); });
}

}  // namespace cotime::cli
