#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "common/base/default_paths.h"
#include "common/base/errors.h"
#include "common/platform/scheduling.h"
#include "hypervisor/definition.h"
#include "hypervisor/hypervisor.h"
#include "hypervisor/launch_record.h"
#include "hypervisor/qualification.h"
#include "tools/cli/commands.h"
#include "tools/cli/fitness.h"
#include "tools/cli/measurements.h"
#include "tools/cli/region_paths.h"
#include "tools/cli/survey.h"
#include "tools/cli/text.h"
#include "tools/qualify/trial.h"

namespace cotime::cli {
namespace {

namespace fs = std::filesystem;
using nlohmann::json;

constexpr double kDefaultSeconds = 20;

struct QualifyArguments {
  Subject subject;
  bool host = false;
  std::string vm;
  std::string uri;
  std::string guest;
  std::string pause;
  std::string resume;
  std::string reference;
  double steering_limit_ppm = 0;
  std::int64_t cpu = 0;
  double seconds = kDefaultSeconds;
  bool json = false;
};

bool any_given(const Command& command, std::initializer_list<const char*> options) {
  return std::ranges::any_of(options, [&](const char* option) { return command.given(option); });
}

void check_usage(const Command& command) {
  if (command.given("--pause") != command.given("--resume") ||
      (command.given("--pause") && !command.given("--guest")))
    throw BadInput("--pause and --resume go together, and with --guest");
  const int subjects = int{command.given("--vm")} + int{command.given("--guest")} +
                       int{command.given("--clock")} +
                       int{any_given(command, {"--reference", "--steering-limit-ppm", "--cpu"})};
  if (subjects > 1 || (command.given("--clock") && any_given(command, {"--host", "--regions"})))
    throw BadInput("give one subject: --vm, --guest, --clock, or the settings of a trial on this host");
}

// A host that is yet to be rolled out has nothing of cotime's, so any machine without a guest's files is one.
bool in_guest(const Command& command, const QualifyArguments& arguments) {
  if (any_given(command,
                {"--host", "--regions", "--vm", "--guest", "--reference", "--steering-limit-ppm", "--cpu"}))
    return false;
  const fs::path& clock = arguments.subject.clock();
  return command.given("--clock") || clock != kDefaultClockPage || fs::exists(clock.parent_path());
}

std::vector<std::string> daemon_flags(const Command& command, const QualifyArguments& arguments) {
  std::vector<std::string> flags;
  if (command.given("--reference")) flags.push_back("--reference=" + arguments.reference);
  if (command.given("--steering-limit-ppm"))
    flags.push_back(fmt::format("--steering-limit-ppm={}", arguments.steering_limit_ppm));
  if (command.given("--cpu")) flags.push_back(fmt::format("--cpu={}", arguments.cpu));
  return flags;
}

// Each step connects afresh, since libvirtd may be restarted at any moment.
class VmPauser {
 public:
  VmPauser(std::string uri, std::string uuid) : uri_(std::move(uri)), uuid_(std::move(uuid)) {}

  void pause() {
    const auto hypervisor = vm::connect(uri_);
    if (hypervisor->domain(uuid_).paused)
      throw std::runtime_error("somebody else has paused the VM meanwhile");
    asked_ = true;
    hypervisor->suspend(uuid_);
  }

  void resume() const {
    const auto deadline = std::chrono::steady_clock::now() + std::chrono::hours{1};
    while (asked_) {
      try {
        const auto hypervisor = vm::connect(uri_);
        const vm::Domain domain = hypervisor->domain(uuid_);
        if (!domain.running) throw BadInput("shut off");
        if (domain.paused) hypervisor->resume(uuid_);
        return;
      } catch (const BadInput&) {
        // libvirt takes the pause along, into a saved image or to another host.
        throw std::runtime_error("the VM was saved, migrated or ended during the pause");
      } catch (const std::runtime_error&) {
        if (std::chrono::steady_clock::now() > deadline) throw;
      }
      platform::sleep_for(std::chrono::milliseconds{100});
    }
  }

 private:
  std::string uri_;
  std::string uuid_;
  bool asked_ = false;
};

void add_launch(json& measured, const vm::LaunchRecord& launch, bool is_kvm) {
  measured["vm"] = {{"name", launch.vm}, {"kvm", is_kvm}, {"rate", launch.rate}};
  if (is_kvm) measured["stated_rate"] = measure_stated_rate(launch);
}

json measure_vm(const QualifyArguments& arguments, const Stopwatch& watch) {
  const vm::Domain domain = vm::connect(arguments.uri)->domain(arguments.vm);
  if (!domain.running || domain.paused)
    throw std::runtime_error(domain.name + " is not running; start or resume it first");
  const auto launch = vm::launch_of(domain.uuid);
  if (!launch || launch->guest.empty())
    throw std::runtime_error(domain.name +
                             " has no region; run `cotime attach`, then shut it down and start it");
  VmPauser pauser(arguments.uri, domain.uuid);
  json measured =
      measure_named_guest(launch->region, {[&] { pauser.pause(); }, [&] { pauser.resume(); }}, watch);
  add_launch(measured, *launch, vm::Definition(domain.xml).is_kvm());
  return measured;
}

json measure_guest(const Command& command, const QualifyArguments& arguments, const Stopwatch& watch) {
  qualify::Pauser pauser;
  if (command.given("--pause"))
    pauser = {[&] { qualify::run_shell(arguments.pause); }, [&] { qualify::run_shell(arguments.resume); }};
  const fs::path region = existing_region(arguments.subject.regions(), arguments.guest);
  const platform::FileId file = platform::id_of(region);
  json measured = measure_named_guest(region, pauser, watch);
  // A launch vouches only for a guest under KVM.
  for (const auto& [uuid, launch] : vm::launches_by_uuid({})) {
    if (launch.vouched && launch.file() == file) add_launch(measured, launch, true);
  }
  return measured;
}

json measure_subject(const Command& command, const QualifyArguments& arguments, const Stopwatch& watch) {
  if (in_guest(command, arguments)) return measure_this_guest(arguments.subject.clock(), watch);
  if (command.given("--vm")) return measure_vm(arguments, watch);
  if (command.given("--guest")) return measure_guest(command, arguments, watch);
  return measure_trial(daemon_flags(command, arguments), watch);
}

Finding record(const json& measured, const QualifyArguments& arguments) {
  const Pass pass = judge_shared_oscillator(measured);
  try {
    if (pass == Pass::kRefuted) {
      vm::revoke_pass();
      return {"record", Grade::kAffected,
              "any earlier pass is revoked, so this host's VMs count on oscillators of their own"};
    }
    const Pass rate = judge_stated_rate(measured);
    if (rate == Pass::kRefuted) vm::revoke_rates();
    if (pass == Pass::kEarned && arguments.seconds >= kDefaultSeconds) {
      const bool rate_held = rate == Pass::kEarned;
      vm::record_pass({}, rate_held ? measured.at("vm").at("rate").get<vm::TscRate>() : vm::TscRate{});
      return {"record", Grade::kOk,
              fmt::format("the pass is recorded, so this host's KVM guests may have a shared oscillator{}",
                          rate_held ? ", and those like this one a stated rate" : "")};
    }
  } catch (const std::system_error& error) {
    return {"record", Grade::kBroken, error.what(), "Run it as root."};
  }
  if (vm::has_pass()) return {"record", Grade::kOk, "this host's earlier pass stands"};
  return {"record", Grade::kUnknown, "this host has no pass, so its VMs count on oscillators of their own",
          "For one, run `cotime qualify --vm NAME` on an attached KVM guest, without shortening --seconds, "
          "and so that it can compare all CPUs."};
}

int qualify_subject(const Command& command, const QualifyArguments& arguments) {
  check_usage(command);
  const platform::StopSignal stop;
  json measured =
      measure_subject(command, arguments, {stop, Nanos{std::llround(arguments.seconds * std::nano::den)}});
  // Afterwards, since it takes each CPU from the agents for a moment.
  measured.update(measure_machine(stop));
  measured["side"] = in_guest(command, arguments) ? "guest" : "host";

  std::vector<Finding> findings = judge_fitness(measured);
  if (measured.at("side") == "host") findings.push_back(record(measured, arguments));
  const bool passed = !any_broken(findings);
  if (arguments.json) {
    print_json({{"side", measured.at("side")},
                {"pass", passed},
                {"checks", describe(findings)},
                {"measured", measured}});
  } else {
    fmt::print("{}\n{}\n", findings_text(findings), passed ? "PASS" : "FAIL");
  }
  return passed ? kExitFine : kExitCheckFailed;
}

}  // namespace

void add_qualify_command(Command& tool) {
  Command command = tool.subcommand("qualify", "Measure whether a host or a guest is fit, in under a minute");
  auto& arguments = command.arguments<QualifyArguments>();
  arguments.subject.declare(command);
  command.flag("--host", arguments.host, "Judge this machine as a host, even if it has a clock page")
      .option("--vm", arguments.vm, "Watch this running VM, pause it twice, and record the host's pass")
      .connect(arguments.uri)
      .option("--guest", arguments.guest, "Watch this running guest, which is not libvirt's")
      .option("--pause", arguments.pause, "With --guest, a shell command that pauses it")
      .option("--resume", arguments.resume, "With --guest, a shell command that resumes it")
      .option("--reference", arguments.reference, "For the trial on a host: the daemon's setting")
      .option("--steering-limit-ppm", arguments.steering_limit_ppm, "Likewise")
      .option("--cpu", arguments.cpu, "Likewise")
      .seconds("--seconds", arguments.seconds, 3, 600, "How long to watch")
      .json(arguments.json)
      .runs([command, &arguments] { return qualify_subject(command, arguments); });
}

}  // namespace cotime::cli
