#include <unistd.h>

#include <algorithm>

#include "common/base/errors.h"
#include "common/config/command_line.h"
#include "common/config/logging.h"
#include "common/platform/detached.h"
#include "common/platform/placement.h"
#include "common/platform/program.h"
#include "common/platform/scheduling.h"
#include "daemon/admission/region_holders.h"
#include "daemon/daemon.h"
#include "daemon/metrics/metrics.h"
#include "daemon/reference/reference.h"
#include "daemon/reference/sleep_hook.h"
#include "daemon/standby/standby.h"
#include "daemon/utc/time_source.h"

namespace cotime::host {
namespace {

void declare(CLI::App& app, Options& options) {
  app.option_defaults()->always_capture_default();
  config::add_path(app, "--regions", options.regions, "The folder of shared-memory regions");
  config::add_path(app, "--state", options.state,
                   "The folder for event logs and the host's copy of calibration");
  config::add_name(app, "--identity", options.identity,
                   "Names this host in calibration; by default the machine id");
  app.add_option("--metrics", options.metrics, "ADDRESS:PORT for Prometheus, or off");
  app.add_option_function<std::string>(
         "--mode",
         [&](const std::string& mode) { options.mode = mode == "poll" ? Mode::kPoll : Mode::kWindows; },
         "Wake for the rounds that guests have booked, or poll on a core of its own")
      ->check(config::one_of({"poll", "windows"}))
      ->default_str("windows");
  app.add_option("--cpu", options.cpu, "One CPU to answer guests on; -1 uses all that the daemon may")
      ->transform(config::decimal())
      ->check(config::between(-1, platform::kMostCores - 1));
  app.add_option("--rescue-priority", options.rescue_priority,
                 "The highest real-time priority to take while busy cores keep guests unserved; 0 for none")
      ->transform(config::decimal())
      ->check(config::between(0, 99));
  app.add_option("--reference", options.reference, "raw, monotonic, tai, or a PTP device such as /dev/ptp0");
  app.add_option("--steering-limit-ppm", options.steering_limit_ppm,
                 "The most by which the reference is steered, or with raw the system clock")
      ->check(config::between(0, 100'000));
  app.add_option("--time-source", options.time_source,
                 "Whom to ask what the host follows: auto, off, ptp4l[:SOCKET] or chronyd[:PORT]");
  app.add_flag("--may-change-epoch", options.may_change_epoch,
               "Let the clock of any guest that comes from another host be set back, in a new epoch");
  config::add_path(app, "--counter", options.counter, "A counter file to watch the reference against");
  app.add_option("--fault-module", options.fault_module, "For simulation: a module that injects faults");
  app.add_option("--fault-argument", options.fault_argument, "Passed to the fault module");
}

// The sleep hook skips these, so that nothing which it does not use can stop it. The state folder is not
// looked at, since time is kept whatever its disk does.
void check(const config::Origins& origins, const Options& options) {
  origins.check("regions", [&] { config::require_folder(options.regions); });
  origins.check("metrics", [&] { static_cast<void>(metrics_address(options.metrics)); });
  origins.check("time_source", [&] { static_cast<void>(SourceAddresses::of(options.time_source)); });
  if (options.cpu >= 0) origins.check("cpu", [&] { platform::require_cpu(options.cpu); });
  if (!options.counter.empty()) origins.check("counter", [&] { config::require_file(options.counter); });
  origins.check("reference", [&] {
    if (Reference(options.reference).steered() && options.steering_limit_ppm == 0)
      throw BadInput(options.reference + " needs steering_limit_ppm, since only raw is never steered");
  });
}

int run(int argc, const char* const* argv) {
  CLI::App app("Serves the host's reference clock to its guests over shared memory.", "cotime-host");
  Options options;
  declare(app, options);
  std::string sleep_hook;
  config::add_sleep_hook(app, sleep_hook);
  bool marks_guests = false;
  app.add_flag("--mark-guests", marks_guests, "For udev: say that the guests' TSCs may have moved, and exit");
  app.add_flag_callback(
      "--standby", [&options] { options.role = Role::kStandby; },
      "Keep the time going for the daemon's guests whenever the daemon does not");
  bool is_deputy = false;
  app.add_flag("--source-deputy", is_deputy, "For systemd: ask ptp4l for a daemon that may not");
  const auto origins = config::parse_settings(app, argc, argv);
  if (!origins) return kExitFine;
  if (is_deputy) serve_as_deputy(SourceAddresses::of(options.time_source), STDIN_FILENO);
  if (!sleep_hook.empty() || marks_guests) {
    const int code = sleep_hook.empty()
                         ? mark_guests(options.regions)
                         : run_sleep_hook(sleep_hook == "pre", options.regions, origins->main_file);
    return std::max(code, origins->report_faults("cotime-host"));
  }
  check(*origins, options);
  RegionHolders::make_room();
  platform::detach_into_processes();
  const config::Logging logging(options.role == Role::kStandby ? "cotime-standby" : "cotime-host");
  options.role == Role::kStandby ? run_standby(options) : run_daemon(options);
  return kExitFine;
}

}  // namespace
}  // namespace cotime::host

int main(int argc, char** argv) {
  cotime::platform::ignore_inherited_umask();
  cotime::platform::run_program("cotime-host", [&] { return cotime::host::run(argc, argv); });
}
