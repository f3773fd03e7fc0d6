#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <cstdlib>

#include "common/base/errors.h"
#include "common/base/kernel_clocks.h"
#include "common/base/random.h"
#include "common/platform/mapping.h"
#include "tools/cli/commands.h"
#include "tools/cli/launch.h"
#include "tools/cli/preload.h"
#include "tools/cli/reading.h"
#include "tools/cli/run_options.h"
#include "tools/cli/run_report.h"
#include "tools/cli/run_watch.h"

namespace cotime::cli {
namespace {

struct RunArguments {
  std::filesystem::path clock;
  std::string period;
  std::string phase = "0";
  std::string timescale = "reference";
  std::string tolerance = "10us";
  std::string max_error = "1us";
  std::string on_untrusted;
  std::int64_t report = 0;
  bool relative_sleeps = false;
  bool json = false;
  std::vector<std::string> program;
};

run::Schedule schedule_of(const Command& command, const RunArguments& arguments) {
  const run::Schedule schedule{
      .period = parse_length("--period", arguments.period),
      .phase = parse_length("--phase", arguments.phase),
      .tolerance = parse_length("--tolerance", arguments.tolerance),
      .max_error = parse_length("--max-error", arguments.max_error),
      .timescale = parse_timescale("--timescale", arguments.timescale),
      .untrusted_signal =
          command.given("--on-untrusted") ? parse_signal("--on-untrusted", arguments.on_untrusted) : 0};
  if (schedule.period == 0) throw BadInput("--period must be more than 0");
  if (schedule.phase >= schedule.period) throw BadInput("--phase must be less than --period");
  return schedule;
}

// The standard output is the program's. A log that cannot be written must not end it.
void say_aside(const std::string& text) { static_cast<void>(std::fputs(text.c_str(), stderr)); }

int run_on_schedule(const run::Schedule& schedule, const RunArguments& arguments) {
  constexpr double kRecoveryS = 3;  // As promised.
  require_reachable(arguments.program.front());
  const std::string lack = wait_until_synced(arguments.clock, 0, kRecoveryS);
  static_cast<void>(open_clock(arguments.clock));
  if (!lack.empty())
    say_aside(fmt::format("cotime run: {}, so the program starts with its ticks untrusted\n", lack));

  // Above the numbers that shell scripts and socket activation take for themselves, if `ulimit -n` allows.
  const int lowest_descriptor = std::min(100, ::getdtablesize() - 1);
  const platform::Descriptor memory(::memfd_create(run::kLedgerName, MFD_ALLOW_SEALING | MFD_CLOEXEC));
  const platform::Descriptor inherited(::fcntl(memory.get(), F_DUPFD, lowest_descriptor));
  if (inherited.get() < 0 || ::ftruncate(memory.get(), sizeof(run::Ledger)) != 0 ||
      ::fcntl(memory.get(), F_ADD_SEALS, F_SEAL_SHRINK | F_SEAL_GROW) != 0)
    throw_errno("cannot make memory to share with the program");
  const platform::Mapping mapping(memory, run::kLedgerName, platform::Access::kWrite, sizeof(run::Ledger));
  auto& ledger = mapping.as<run::Ledger>();
  ledger.token = random_word();
  ledger.schedule = schedule;
  ledger.takes_relative_sleeps = arguments.relative_sleeps;
  ledger.commands_namespace = run::TimeNamespace::own().value_or(run::TimeNamespace{});
  ledger.commands_pid_namespace = run::own_pid_namespace();
  std::filesystem::absolute(arguments.clock)
      .string()
      .copy(ledger.clock_page.data(), ledger.clock_page.size() - 1);
  ::setenv(run::kLedgerVariable, fmt::format("{} {} {}", ::getpid(), inherited.get(), ledger.token).c_str(),
           1);
  add_preload();

  RunWatch watch(ledger, memory.get());
  Nanos warn_at = read_clock(CLOCK_MONOTONIC) + std::chrono::seconds{5} + 4 * Nanos{schedule.period};
  const int status = supervise(arguments.program, RunWatch::kInterval, [&] {
    watch.poll();
    if (read_clock(CLOCK_MONOTONIC) < warn_at) return;
    warn_at = Nanos::max();
    say_aside(run_warnings(ledger));
  });
  say_aside(run_report(ledger, arguments.json));
  return end_likewise(status);
}

int report_on_run(const RunArguments& arguments) {
  std::error_code failure;
  for (const auto& file :
       std::filesystem::directory_iterator(fmt::format("/proc/{}/fd", arguments.report), failure)) {
    std::error_code closed;
    if (std::filesystem::read_symlink(file, closed) != fmt::format("/memfd:{} (deleted)", run::kLedgerName))
      continue;
    const platform::Mapping mapping(file, platform::Access::kRead, sizeof(run::Ledger));
    const auto& ledger = mapping.as<run::Ledger>();
    fmt::print("{}", run_report(ledger, arguments.json));
    return is_on_schedule(ledger) ? kExitFine : kExitCheckFailed;
  }
  if (failure == std::errc::permission_denied)
    throw std::system_error(failure, fmt::format("cannot look into process {}", arguments.report));
  throw BadInput(fmt::format("process {} is not a `cotime run` of this release", arguments.report));
}

}  // namespace

void add_run_command(Command& tool) {
  Command command =
      tool.subcommand("run", "Run an unchanged program with its periodic threads on a common schedule");
  auto& arguments = command.arguments<RunArguments>();
  command
      .option("--period", arguments.period,
              "Such as 1ms or 4kHz. A loop may have a multiple or a fraction of it")
      .option("--phase", arguments.phase, "How far into each period the tick falls")
      .option("--timescale", arguments.timescale,
              "reference, or utc or tai to agree with other hosts' guests")
      .option("--tolerance", arguments.tolerance, "How late a tick may be, and count as on time")
      .option("--max-error", arguments.max_error, "The widest bound with which the clock is trusted")
      .option("--on-untrusted", arguments.on_untrusted,
              "A signal, such as TERM, for the program when that trust is lost")
      .flag("--relative-sleeps", arguments.relative_sleeps,
            "Also align loops that sleep for their deadline less now, as C++'s sleep_until does")
      .option("--report", arguments.report,
              "Run nothing, but report on the `cotime run` that has this process id")
      .clock(arguments.clock)
      .json(arguments.json)
      .rest("program", arguments.program, "The program and its arguments")
      .runs([command, &arguments] {
        if (command.given("--report") && arguments.program.empty()) return report_on_run(arguments);
        if (command.given("--report") || !command.given("--period") || arguments.program.empty())
          throw BadInput("usage: cotime run --period 1ms -- PROGRAM..., or cotime run --report PID");
        return run_on_schedule(schedule_of(command, arguments), arguments);
      });
}

}  // namespace cotime::cli
