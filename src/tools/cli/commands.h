// Every command of the tool. Each is declared by its own NAME_command.cpp.
#pragma once

#include "tools/cli/command.h"

namespace cotime::cli {

void add_calibration_command(Command& tool);
void add_attach_commands(Command& tool);
void add_vms_command(Command& tool);
void add_hook_command(Command& tool);
void add_launch_command(Command& tool);
void add_mark_command(Command& tool);
void add_provision_command(Command& tool);
void add_status_command(Command& tool);
void add_top_command(Command& tool);
void add_now_command(Command& tool);
void add_wait_command(Command& tool);
void add_run_command(Command& tool);
void add_doctor_command(Command& tool);
void add_qualify_command(Command& tool);
void add_events_command(Command& tool);
void add_audit_command(Command& tool);
void add_capture_command(Command& tool);
void add_new_epoch_command(Command& tool);
void add_sim_command(Command& tool);

// Replaces this process with the simulator, which parses its own arguments. `arguments` starts with "sim".
[[noreturn]] void become_simulator(char** arguments);

}  // namespace cotime::cli
