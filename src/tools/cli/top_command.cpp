#include <fmt/format.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <cstdio>
#include <thread>

#include "common/base/errors.h"
#include "tools/cli/commands.h"
#include "tools/cli/survey.h"
#include "tools/cli/top/live.h"
#include "tools/cli/top/page.h"

namespace cotime::cli {
namespace {

struct TopArguments {
  Subject subject;
  std::vector<std::string> addresses;
  bool once = false;
  bool json = false;
  bool every_guest = false;
  double interval_s = 2;
  // A daemon holds its reply for up to 0.53 s, while it finds out that an agent has fallen silent.
  double timeout_s = 0.8;
};

void print_hosts(const std::vector<top::Host>& hosts, const TopArguments& arguments) {
  if (arguments.json) {
    // In ASCII, since some terminals obey control characters that JSON would leave as they are.
    fmt::print("{}\n", top::describe(hosts).dump(-1, ' ', true, nlohmann::json::error_handler_t::replace));
  } else {
    top::View view{.every_guest = arguments.every_guest};
    if (winsize size{}; ::ioctl(STDOUT_FILENO, TIOCGWINSZ, &size) == 0 && size.ws_col != 0)
      view.width = size.ws_col;
    const top::Page page = top::page_of(hosts, view);
    for (const top::Line& line : page.summary) fmt::print("{}\n", line.text);
    fmt::print("{}\n", page.heading);
    for (const top::Line& line : page.rows) fmt::print("{}\n", line.text);
    if (!arguments.once) fmt::print("\n");
  }
  if (std::fflush(stdout) != 0) throw_errno("cannot write the view");
}

int run_top(const Command& command, TopArguments& arguments) {
  const bool is_remote = !arguments.addresses.empty();
  if (is_remote && (command.given("--regions") || command.given("--clock")))
    throw BadInput("give hosts, or --regions or --clock for this machine, not both");
  const top::Interval interval{arguments.interval_s};
  const auto survey = [&] { return arguments.subject.survey(command); };
  top::Scraper scraper(arguments.addresses, std::chrono::round<Nanos>(top::Interval{arguments.timeout_s}));
  if (!arguments.once && !arguments.json && ::isatty(STDOUT_FILENO) != 0) {
    is_remote ? top::watch(scraper, interval) : top::watch(survey, interval);
    return kExitFine;
  }
  for (;; std::this_thread::sleep_for(interval)) {
    scraper.start();
    scraper.wait_for_all();
    const std::vector<top::Host> hosts =
        is_remote ? scraper.hosts() : std::vector{top::host_of_survey(survey())};
    print_hosts(hosts, arguments);
    if (arguments.once) return top::exit_code_for(hosts);
  }
}

}  // namespace

void add_top_command(Command& tool) {
  Command command =
      tool.subcommand("top", "A live view of this host, or of many by their metrics, worst first");
  auto& arguments = command.arguments<TopArguments>();
  arguments.subject.declare(command);
  command
      .option("hosts", arguments.addresses, "HOST[:PORT] of each daemon's metrics; the default port is 9788")
      .json(arguments.json)
      .flag("--once", arguments.once,
            "Print it once. Exit 0 if all is SYNCED, 1 if not, 3 if a host did not answer")
      .flag("--every-guest", arguments.every_guest,
            "When printing several hosts, give each SYNCED guest a row")
      .seconds("--interval", arguments.interval_s, 0.1, 3600, "Seconds between updates")
      .seconds("--timeout", arguments.timeout_s, 0.1, 3600, "Seconds that each host has to answer")
      .runs([command, &arguments] { return run_top(command, arguments); });
}

}  // namespace cotime::cli
