// cotime: the operator's tool.
#include <unistd.h>

#include <filesystem>
#include <iostream>
#include <string_view>

#include "base/errors.h"
#include "cli/commands.h"
#include "platform/lost_pages.h"
#include "platform/program.h"

namespace {

// Until a guest's upgrade is finished, only the release that serves can read its clock: see
// debian/keep-release.
void give_way_to_kept_release(char** argv) {
  const char* kept = "/run/cotime-kept/bin/cotime";
  if (::access(kept, X_OK) != 0) kept = "/run/cotime/kept/bin/cotime";  // As a sandbox sees it.
  std::error_code unknown;
  if (::access(kept, X_OK) != 0 || std::filesystem::equivalent(kept, "/proc/self/exe", unknown)) return;
  if (::isatty(STDERR_FILENO) != 0) {
    std::cerr
        << "cotime: the earlier release still serves, and this is its tool. To finish the upgrade, reboot, "
           "or run /usr/libexec/cotime/finish-upgrade and restart each application.\n";
  }
  ::execv(kept, argv);
  cotime::throw_errno("cannot run the earlier release's tool");
}

}  // namespace

int main(int argc, char** argv) {
  using namespace cotime::cli;
  cotime::platform::survive_lost_pages();  // Any guest can cut its region short.
  cotime::platform::run_program("cotime", [&] {
    give_way_to_kept_release(argv);
    if (argc > 1 && std::string_view(argv[1]) == "sim") become_simulator(argv + 1);
    return Command::main(argc, argv, [](Command& tool) {
      add_status_command(tool);
      add_now_command(tool);
      add_wait_command(tool);
      add_run_command(tool);
      add_doctor_command(tool);
      add_qualify_command(tool);
      add_events_command(tool);
      add_audit_command(tool);
      add_capture_command(tool);
      add_calibration_command(tool);
      add_new_epoch_command(tool);
      add_attach_commands(tool);
      add_vms_command(tool);
      add_hook_command(tool);
      add_provision_command(tool);
      add_mark_command(tool);
      add_sim_command(tool);
    });
  });
}
