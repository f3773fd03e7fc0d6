// What a program under `cotime run` can change: the variable that leads to the ledger, and the ledger.
#include <sys/mman.h>
#include <unistd.h>

#include <nlohmann/json.hpp>

#include "fuzz/input.h"
#include "library/run/ledger.h"
#include "tools/cli/run_report.h"

namespace cotime::fuzz {
namespace {

void find_by_any_words(Input& input) {
  constexpr std::uint64_t kToken = 1234567;
  const int file = ::memfd_create("ledger", 0);
  require(::write(file, &kToken, sizeof kToken) > 0 && ::ftruncate(file, sizeof(run::Ledger)) == 0,
          "a ledger is made");
  // The first word stays, so that it looks into no other process.
  const std::string process = std::to_string(::getpid()) + " ";
  const std::string sound = std::to_string(file) + " " + std::to_string(kToken);
  const std::string words = process + input.text_like({sound});
  run::Ledger* const ledger = run::LedgerAddress::of(words.c_str()).map();
  require(ledger != nullptr ? ledger->token == kToken : words != process + sound, "only the ledger is found");
  if (ledger != nullptr) ::munmap(ledger, sizeof *ledger);
  ::close(file);
}

void report_any_ledger(Input& input) {
  const auto ledger = std::make_unique<run::Ledger>();
  ledger->schedule.period = input.ConsumeIntegralInRange<std::int64_t>(1, 1'000'000'000);
  ledger->loops = input.any<std::uint64_t>();
  ledger->unfit_period = input.any<std::int64_t>();
  while (input.more()) input.scribble(input.ConsumeBool() ? ledger->tallies.front() : ledger->tallies.back());
  require(nlohmann::json::accept(cli::run_report(*ledger, true)), "the report is JSON");
  require(cli::run_report(*ledger, false).find('\x1b') == std::string::npos, "no name steers the terminal");
}

}  // namespace
}  // namespace cotime::fuzz

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace cotime::fuzz;
  Input input{data, size};
  input.PickValueInArray({find_by_any_words, report_any_ledger})(input);
  return 0;
}
