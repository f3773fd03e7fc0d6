#include <fmt/format.h>
#include <malloc.h>

#include "agent/agent.h"
#include "agent/counter_watch.h"
#include "common/base/errors.h"
#include "common/config/command_line.h"
#include "common/config/logging.h"
#include "common/platform/detached.h"
#include "common/platform/program.h"
#include "common/platform/socket_address.h"
#include "common/rescue/watchdog.h"
#include "protocol/regions/entries.h"
#include "protocol/regions/regions.h"

namespace cotime::guest {
namespace {

void declare_floor(CLI::App& app, Path path, std::string_view towards, Nanos& floor) {
  app.add_option_function<double>(
         fmt::format("--{}-floor-to-{}-ns", name(path), towards),
         [&floor](double value) { floor = Nanos{static_cast<std::int64_t>(value)}; },
         fmt::format("The least delay to the {} by the {}; too high a value voids the bound", towards,
                     name(path)))
      ->check(config::between(0, 1e9))
      ->default_str("0");
}

void declare_timing(CLI::App& app, Options& options) {
  app.add_option_function<std::string>(
         "--transport",
         [&](const std::string& choice) {
           options.paths = {.ring = choice != "lane", .lane = choice != "ring"};
         },
         "The shared ring, the private lane, or both")
      ->check(config::one_of({"ring", "lane", "both"}))
      ->default_str("both");
  app.add_option_function<std::string>(
         "--sync-hz",
         [&](const std::string& rate) {
           options.sync.auto_rate = rate == "auto";
           if (double hz = 0; CLI::detail::lexical_cast(rate, hz)) options.sync.period = sync::period_for(hz);
         },
         "Rounds a second; auto is 128 on an own oscillator (down to 32 on a busy host), and down to 8 on a "
         "shared one")
      ->check(config::word_or("auto", config::between(1, 1024)))
      ->default_str("auto");
  for (const Path path : kPaths) {
    declare_floor(app, path, "host", options.sync.floors[path].to_host);
    declare_floor(app, path, "guest", options.sync.floors[path].to_guest);
  }
}

void declare_counter(CLI::App& app, Options& options) {
  app.add_flag("--pauses-are-marked", options.pauses_are_marked,
               "Declares that every freeze or jump of this guest's counter is marked first");
  app.add_option_function<std::string>(
         "--oscillator",
         [&](const std::string& choice) {
           if (choice == "shared") options.sync.oscillator = sync::OscillatorSetting::kShared;
           if (choice == "own") options.sync.oscillator = sync::OscillatorSetting::kOwn;
         },
         "Whether the counter runs off the reference's crystal; auto asks the host")
      ->check(config::one_of({"auto", "shared", "own"}))
      ->default_str("auto");
  app.add_option_function<double>(
         "--max-unchecked-s",
         [&](double seconds) {
           options.sync.max_unchecked = std::chrono::round<Nanos>(std::chrono::duration<double>{seconds});
         },
         "How long after its last exchange a shared oscillator is still trusted")
      ->check(config::between(1, 3600))
      ->default_str("30");
  sync::Envelope& envelope = options.sync.envelope;
  app.add_option("--envelope-max-ppm", envelope.max_ppm, "The most by which the counter is fast or slow")
      ->check(config::between(1, 10'000));
  app.add_option("--envelope-step-ppm", envelope.step_ppm, "The most by which its frequency changes at once")
      ->check(config::between(0, 1000));
  app.add_option("--envelope-ramp-ppm-per-s", envelope.ramp_ppm_per_s, "The most by which it drifts besides")
      ->check(config::between(0, 1000));
}

void declare(CLI::App& app, Options& options) {
  app.option_defaults()->always_capture_default();
  config::add_path(app, "--regions", options.regions,
                   "For a guest that is a process: the daemon's folder of regions");
  config::add_name(app, "--name", options.name, "With --regions: this guest's name");
  config::add_path(app, "--clock", options.clock, "Where to publish the clock");
  config::add_path(app, "--state", options.state, "The folder for calibration and the event log");
  config::add_name(app, "--identity", options.identity,
                   "Names this guest in calibration; by default the machine id");
  config::add_path(app, "--chrony-socket", options.chrony_socket,
                   "The socket of a chrony SOCK refclock to feed");
  config::add_path(app, "--vmclock", options.vmclock, "A vmclock page; in a VM, /dev/vmclock0 if it exists");
  config::add_path(app, "--counter", options.counter, "A counter file, where the hypervisor supplies one");
  declare_timing(app, options);
  declare_counter(app, options);
  app.add_option("--rescue-priority", options.rescue_priority,
                 "The highest real-time priority to take while the agent is starved; 0 for none")
      ->transform(config::decimal())
      ->check(config::between(0, 99));
  app.add_option("--fault-module", options.fault_module, "For simulation: a module that injects faults");
  app.add_option("--fault-argument", options.fault_argument, "Passed to the fault module");
}

// Whoever states an envelope knows of an oscillator that wanders. With "shared" it is the one to fall back
// on.
bool states_envelope(const config::Origins& origins) {
  return std::ranges::any_of(origins.by_key,
                             [](const auto& given) { return given.first.starts_with("envelope_"); });
}

// The sleep hook skips these, so that nothing which it does not use can stop it. The state folder is not
// looked at, since time is kept whatever its disk does.
void check(const config::Origins& origins, const Options& options) {
  if (!options.name.empty()) {
    origins.check("name", [&] { static_cast<void>(regions::guest_path(options.regions, options.name)); });
    origins.check("regions", [&] { config::require_folder(options.regions); });
  }
  origins.check("clock", [&] {
    config::require_folder(options.clock.parent_path());
    if (!options.clock.has_filename() || is_directory(options.clock))
      throw BadInput(options.clock.string() + " is a folder; name a file in it");
  });
  if (!options.counter.empty()) origins.check("counter", [&] { config::require_file(options.counter); });
  if (!options.vmclock.empty()) origins.check("vmclock", [&] { config::require_file(options.vmclock); });
  if (!platform::SocketAddress::of(options.chrony_socket.native()))
    origins.refuse("chrony_socket", "is longer than the 107 bytes that a socket's path may have");
}

int run(int argc, const char* const* argv) {
  CLI::App app("Keeps this guest's clock within 1 us of its host's, and publishes it.", "cotime-guest");
  Options options;
  declare(app, options);
  std::string sleep_hook;
  config::add_sleep_hook(app, sleep_hook);
  bool checks_vcpus = false;
  app.add_flag("--check-vcpus", checks_vcpus,
               "For udev: tell readers if a vCPU's TSC may have moved, and exit");
  std::string members = clock::kMembersGroup;
  app.add_option("--members", members, "The group whose programs keep order with each other; may be empty");
  const auto origins = config::parse_settings(app, argc, argv);
  if (!origins) return kExitFine;
  if (!sleep_hook.empty() || checks_vcpus) {
    const int code = for_each_agent(options, origins->main_file, [&](const Options& agent) {
      if (sleep_hook == "pre") before_suspend(agent);
      if (sleep_hook == "post") regions::remove_entry(suspend_notice(agent));
      if (checks_vcpus) check_vcpus(agent);
    });
    return std::max(code, origins->report_faults("cotime-guest"));
  }
  if (options.regions.empty() != options.name.empty()) {
    origins->refuse(options.name.empty() ? "regions" : "name",
                    "is not enough: regions and name go together; in a VM, give neither");
  }
  if (options.sync.oscillator == sync::OscillatorSetting::kAuto && states_envelope(*origins))
    options.sync.oscillator = sync::OscillatorSetting::kOwn;
  check(*origins, options);
  if (!members.empty()) options.members.group = clock::Members::group_named(members);
  if (!options.members.group && !members.empty() && members != clock::kMembersGroup)
    origins->refuse("members", "is no group on this machine");
  // It forks, so it comes before any thread.
  std::optional<rescue::Watchdog> watchdog;
  if (std::getenv("COTIME_WATCHDOG") != nullptr) watchdog.emplace(std::chrono::seconds{1});
  platform::detach_into_processes();
  const config::Logging logging("cotime-guest");
  rescue::Pulses unwatched;
  run_agent(options, watchdog ? watchdog->pulses() : unwatched);
  return kExitFine;
}

}  // namespace
}  // namespace cotime::guest

int main(int argc, char** argv) {
  // A heap for each short-lived thread costs more than its work. The timing thread allocates nothing.
  ::mallopt(M_ARENA_MAX, 1);  // NOLINT(concurrency-mt-unsafe): there is no thread yet.
  cotime::platform::ignore_inherited_umask();
  cotime::platform::run_program("cotime-guest", [&] { return cotime::guest::run(argc, argv); });
}
