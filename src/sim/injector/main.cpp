// The module that the simulator gives to --fault-module. Its argument is the folder of one machine in the
// workspace.
#include <fstream>
#include <iterator>

#include "sim/disk/disk.h"
#include "sim/injector/stage.h"

namespace cotime::sim {
namespace {

std::string text_of(const std::filesystem::path& file) {
  std::ifstream stream(file, std::ios::binary);
  return {std::istreambuf_iterator<char>(stream), {}};
}

// `guest` is empty for the host's disk.
void install_disk(const Stage& stage, std::optional<std::size_t> guest, Hits& hits) {
  disk::install([&stage, guest, &hits](disk::Operation operation, const std::filesystem::path& /*file*/) {
    const Nanos now = stage.board.now();
    disk::Faults all;
    for (std::size_t i = 0; i < stage.scenario.events.size(); ++i) {
      const Event& event = stage.scenario.events[i];
      const auto* const fault = event.as<Disk>();
      if (fault == nullptr || (fault->side == Disk::Side::kGuest) != guest.has_value()) continue;
      if ((guest && !event.guests[*guest]) || !in_force(event, now)) continue;
      const disk::Faults one{.slow = fault->fault == Disk::Fault::kSlow,
                             .full = fault->fault == Disk::Fault::kFull,
                             .error = fault->fault == Disk::Fault::kError};
      if (disk::lands(one, operation)) ++hits[i];
      all = {all.slow || one.slow, all.full || one.full, all.error || one.error};
    }
    return all;
  });
}

}  // namespace

Stage::Stage(const std::filesystem::path& root)
    : workspace{root},
      mapping(workspace.board(), platform::Access::kWrite, sizeof(Board)),
      board(mapping.as<Board>()),
      scenario(parse_scenario(text_of(workspace.scenario()), workspace.scenario(), board.seed)) {}

GuestBoard& Stage::map_guest(std::size_t guest) {
  const std::size_t offset = Board::size_for(guest);
  const std::size_t into_page = offset % static_cast<std::size_t>(::getpagesize());
  guest_mapping.emplace(workspace.board(), platform::Access::kWrite, into_page + sizeof(GuestBoard),
                        offset - into_page);
  return guest_mapping->as<GuestBoard>(into_page);
}

}  // namespace cotime::sim

// Nothing here is ever freed: the program's threads use it until the process ends.
extern "C" [[gnu::visibility("default")]] cotime::platform::FaultPoints* cotime_fault_points(
    const char* argument) {
  using namespace cotime::sim;
  const std::filesystem::path machine(argument);
  static Stage& stage = *new Stage(machine.parent_path());
  for (std::size_t guest = 0; guest < stage.scenario.guests.size(); ++guest) {
    if (machine != stage.workspace.guest(guest)) continue;
    GuestBoard& board = stage.map_guest(guest);
    install_disk(stage, guest, board.agent_hits);
    return make_agent_injector(stage, guest, board).release();
  }
  install_disk(stage, std::nullopt, stage.board.daemon_hits);
  return make_daemon_injector(stage).release();
}
