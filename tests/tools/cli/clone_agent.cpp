// clone_agent REGION: reports there for a moment, as the agent of a cloned VM would. A second agent that is a
// process is refused by a lock, which does not reach across VMs.
#include "protocol/regions/regions.h"
#include "support/fake_agent.h"

int main(int argc, char** argv) {
  using namespace cotime;
  if (argc != 2) return 2;
  const auto mapping = regions::map_region<transport::GuestRegion>(argv[1], platform::Access::kWrite);
  const auto agent = fake_agent(mapping.as<transport::GuestRegion>(), synced_report());
  std::this_thread::sleep_for(std::chrono::milliseconds{500});
}
