// The module that the simulator gives to --fault-module. Its argument is the folder of one machine in the
// workspace.
#include <fstream>
#include <iterator>

#include "sim/disk/disk.h"
#include "sim/injector/injector_context.h"

namespace cotime::sim {
namespace {

std::string text_of(const std::filesystem::path& file) {
  std::ifstream stream(file, std::ios::binary);
  return {std::istreambuf_iterator<char>(stream), {}};
}

// `guest` is empty for the host's disk.
void install_disk(const InjectorContext& context, std::optional<std::size_t> guest, Hits& hits) {
  disk::install([&context, guest, &hits](disk::Operation operation, const std::filesystem::path& /*file*/) {
    const Nanos now = context.shared.now();
    disk::Faults all;
    for (std::size_t i = 0; i < context.scenario.events.size(); ++i) {
      const Event& event = context.scenario.events[i];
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

InjectorContext::InjectorContext(const std::filesystem::path& root)
    : workspace{root},
      mapping(workspace.shared_state(), platform::Access::kWrite, sizeof(SharedState)),
      shared(mapping.as<SharedState>()),
      scenario(parse_scenario(text_of(workspace.scenario()), workspace.scenario(), shared.seed)) {}

GuestSharedState& InjectorContext::map_guest(std::size_t guest) {
  const std::size_t offset = SharedState::size_for(guest);
  const std::size_t into_page = offset % static_cast<std::size_t>(::getpagesize());
  guest_mapping.emplace(workspace.shared_state(), platform::Access::kWrite,
                        into_page + sizeof(GuestSharedState), offset - into_page);
  return guest_mapping->as<GuestSharedState>(into_page);
}

}  // namespace cotime::sim

// Nothing here is ever freed: the program's threads use it until the process ends.
extern "C" [[gnu::visibility("default")]] cotime::platform::FaultPoints* cotime_fault_points(
    const char* argument) {
  using namespace cotime::sim;
  const std::filesystem::path machine(argument);
  static InjectorContext& context = *new InjectorContext(machine.parent_path());
  for (std::size_t guest = 0; guest < context.scenario.guests.size(); ++guest) {
    if (machine != context.workspace.guest(guest)) continue;
    GuestSharedState& shared = context.map_guest(guest);
    install_disk(context, guest, shared.agent_hits);
    return make_agent_injector(context, guest, shared).release();
  }
  install_disk(context, std::nullopt, context.shared.daemon_hits);
  return make_daemon_injector(context).release();
}
