// cotime hook: what libvirt runs at each step of a VM's launch. It prints nothing, since libvirt would take
// that for a new definition.
#include <sysexits.h>

#include <iostream>
#include <iterator>

#include "common/base/errors.h"
#include "hypervisor/hook.h"
#include "tools/cli/commands.h"

namespace cotime::cli {
namespace {

struct HookArguments {
  std::string operation;
  std::int64_t daemon = 0;
  vm::Places places;
};

int hook(const HookArguments& arguments) try {
  const vm::Definition definition({std::istreambuf_iterator<char>(std::cin), {}});
  vm::run_hook(arguments.operation, definition, arguments.daemon, arguments.places);
  return kExitFine;
} catch (const vm::LaunchRefused&) {
  if (arguments.operation != "prepare") throw;
  static_cast<void>(exit_code_of("cotime", []() -> int { throw; }));
  return EX_TEMPFAIL;  // After any other failure of this step, the hook's script lets the VM start.
}

}  // namespace

void add_hook_command(Command& tool) {
  auto command = tool.subcommand("hook", "For libvirt's QEMU hook, with a VM's XML on standard input");
  auto& arguments = command.arguments<HookArguments>();
  command.option("operation", arguments.operation, "libvirt's word for the step, such as prepare")
      .required()
      .option("--daemon", arguments.daemon, "The pid of libvirt's daemon")
      .required()
      .option("--root", arguments.places.root, "Where the hook's folders run/ and var/ are")
      .runs([&arguments] { return hook(arguments); });
}

}  // namespace cotime::cli
