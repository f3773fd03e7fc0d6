// cotime calibration save|show
#include <fmt/core.h>

#include <thread>

#include "common/base/errors.h"
#include "common/control/control.h"
#include "tools/cli/commands.h"
#include "tools/cli/text.h"

namespace cotime::cli {
namespace {

constexpr std::chrono::seconds kTimeout{45};  // The agent gives up first, and says why.

struct CalibrationArguments {
  std::filesystem::path clock;
  bool json = false;
};

// An agent publishes its clock a moment before it listens, and may be restarting.
nlohmann::json ask(const std::filesystem::path& clock, const std::string& command) {
  const auto give_up = std::chrono::steady_clock::now() + std::chrono::seconds{1};
  for (;; std::this_thread::sleep_for(std::chrono::milliseconds{20})) {
    try {
      return control::call(clock, {{"command", command}}, kTimeout);
    } catch (const control::Unreachable&) {
      if (std::chrono::steady_clock::now() > give_up) throw;
    }
  }
}

void print(const nlohmann::json& record) {
  const auto started_from = record.at("started_from").get<std::uint64_t>();
  fmt::print("version       {}\n", record.at("version").get<std::uint64_t>());
  fmt::print("frequency     {:+.1f} ppb\n", record.at("frequency_ppb").get<double>());
  fmt::print("asymmetry     {:+} ns\n", record.at("asymmetry_ns").get<std::int64_t>());
  fmt::print("guest's copy  {}\n", record.at("guest_copy").get<std::string>());
  fmt::print("host's copy   {}\n", record.at("host_copy").get<std::string>());
  fmt::print("started from  {}\n", started_from > 0 ? fmt::format("version {}", started_from) : "nothing");
  for (const auto& note : record.at("notes")) fmt::print("note          {}\n", note.get<std::string>());
}

void add(Command& calibration, const std::string& name, const std::string& help) {
  Command command = calibration.subcommand(name, help);
  auto& arguments = command.arguments<CalibrationArguments>();
  command.clock(arguments.clock).json(arguments.json).runs([&arguments, name] {
    const auto record = ask(arguments.clock, "calibration." + name);
    if (record.is_null()) {
      fmt::print(stderr, "cotime: no calibration has been saved\n");
      return kExitCheckFailed;
    }
    arguments.json ? print_json(record) : print(record);
    return kExitFine;
  });
}

}  // namespace

void add_calibration_command(Command& tool) {
  Command calibration =
      tool.subcommand("calibration", "Save or show this guest's stored frequency and asymmetry");
  add(calibration, "save", "Save the present calibration, and print it once both copies are flushed");
  add(calibration, "show", "Print the newest durable calibration");
}

}  // namespace cotime::cli
