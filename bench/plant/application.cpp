// A guest's application. It fires on a cycle, and after each tick takes the stamps that have fallen due.
//
//   bench_application GUEST CLOCK TALLY STAMPS_PER_S FIRES_PER_S PHASE_NS PID
//
// It checks every tick, reading and stamp against the reference, and names each breach on standard error.
// It keeps its counts in the file TALLY, and ends when the process PID does.
#include <csignal>
#include <string>
#include <thread>
#include <vector>

#include "common/base/errors.h"
#include "common/platform/mapping.h"
#include "plant/worker.h"

namespace cotime::bench {
namespace {

using namespace std::chrono_literals;

int run(const std::vector<std::string>& arguments) {
  if (arguments.size() != 7) throw BadInput("give GUEST CLOCK TALLY STAMPS_PER_S FIRES_PER_S PHASE_NS PID");
  const auto wanted = [owner = std::stoi(arguments[6])] { return ::kill(owner, 0) == 0; };
  const platform::Mapping tally(arguments[2], platform::Access::kWrite, sizeof(Tally));
  VisitedGuest guest(std::stoul(arguments[0]), arguments[1].c_str());
  while (!guest.open()) {
    if (!wanted()) return kExitFine;
    std::this_thread::sleep_for(20ms);
  }
  const Work work{std::stoll(arguments[3]), std::stoll(arguments[4]), std::stoll(arguments[5])};
  for (Worker worker(guest, tally.as<Tally>(), work); wanted();) {
    worker.fire();
    worker.stamp();
  }
  return kExitFine;
}

}  // namespace
}  // namespace cotime::bench

int main(int argc, char** argv) {
  return cotime::exit_code_of("bench_application",
                              [&] { return cotime::bench::run({argv + 1, argv + argc}); });
}
