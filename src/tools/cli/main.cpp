// cotime: the operator's tool.
#include <string_view>

#include "common/platform/lost_pages.h"
#include "common/platform/program.h"
#include "tools/cli/commands.h"

int main(int argc, char** argv) {
  using namespace cotime::cli;
  cotime::platform::survive_lost_pages();  // Any guest can cut its region short.
  cotime::platform::run_program("cotime", [&] {
    if (argc > 1 && std::string_view(argv[1]) == "sim") become_simulator(argv + 1);
    return Command::main(argc, argv, [](Command& tool) {
      add_status_command(tool);
      add_top_command(tool);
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
      add_launch_command(tool);
      add_provision_command(tool);
      add_mark_command(tool);
      add_sim_command(tool);
    });
  });
}
