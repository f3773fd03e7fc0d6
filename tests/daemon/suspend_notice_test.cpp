// The daemon may see the sleep hook's notice before the hook has held any warning.
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>

#include <csignal>

#include "daemon/admission/region_folder.h"
#include "daemon/reference/reference_monitor.h"
#include "daemon/reference/sleep_hook.h"
#include "protocol/regions/regions.h"
#include "support/scratch_folder.h"

namespace cotime::host {
namespace {

constexpr std::size_t kPageOfTheSignal = 4096;

// What the first write to a protected region finds.
struct Tripwire {
  void* page = nullptr;
  const Reference::News* news = nullptr;
  std::atomic<std::uint64_t> troubles = UINT64_MAX;
} tripwire;

void trip(int /*signal*/) {
  tripwire.troubles = tripwire.news->troubles.load();
  ::mprotect(tripwire.page, kPageOfTheSignal, PROT_READ | PROT_WRITE);
}

// A responder that hears of a trouble raises an alarm, which calls readings wrong unless a warning is held.
TEST(SuspendNotice, GivesEachGuestAWarningBeforeAnyResponderHearsOfIt) {
  spdlog::set_level(spdlog::level::off);
  const ScratchFolder scratch{"/dev/shm"};
  Options options;
  options.regions = scratch.path() / "regions";
  options.state = scratch.path() / "state";
  platform::FaultPoints faults;
  RegionFolder folder{options.regions, faults};
  regions::create_region<transport::GuestRegion>(regions::guest_path(options.regions, "press"));
  folder.refresh();
  Reference reference("raw");
  ReferenceMonitor monitor(options, reference, 1);
  records::HostInfo info;
  monitor.poll(info, folder.port_table());
  transport::GuestRegion& region = folder.port_table().members.at(0).region();
  const std::uint64_t troubles = reference.news().troubles;

  platform::announce_suspend(suspend_notice(options.regions));
  tripwire.page = &region;
  tripwire.news = &reference.news();
  ASSERT_EQ(::mprotect(&region, kPageOfTheSignal, PROT_READ), 0);
  const auto before = std::signal(SIGSEGV, trip);
  monitor.poll(info, folder.port_table());
  static_cast<void>(std::signal(SIGSEGV, before));

  EXPECT_TRUE(region.host_status.signal().held());
  EXPECT_EQ(tripwire.troubles, troubles);
  EXPECT_EQ(reference.news().troubles, troubles + 1);
}

}  // namespace
}  // namespace cotime::host
