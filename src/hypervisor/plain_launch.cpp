#include "hypervisor/plain_launch.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <boost/uuid/random_generator.hpp>
#include <boost/uuid/uuid_io.hpp>
#include <chrono>

#include "common/base/errors.h"
#include "common/platform/scheduling.h"
#include "hypervisor/alias.h"
#include "hypervisor/alias_lock.h"
#include "hypervisor/launched_tsc.h"
#include "hypervisor/region_files.h"
#include "hypervisor/watch.h"

namespace cotime::vm {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

// The frequency that KVM gives a new vCPU. A measured one could differ from one launch to the next.
std::int64_t default_tsc_hz(const Places& places) {
  const std::int64_t khz = ask_kvm(places).khz;
  if (khz <= 0)
    throw BadInput("KVM does not tell this host's TSC frequency. Give --tsc-hz; `dmesg | grep tsc:` has it");
  return khz * 1000;
}

// The region's own name may vary between launches, and may be a running QEMU's, so QEMU gets another.
fs::path name_for_qemu(const fs::path& file) {
  return regions::libvirt_alias(file).value_or(file.parent_path() / ("launch-" + file.filename().string()));
}

// A QEMU connects before it opens its region, and must not then find the next launch's. So this waits until
// each earlier watcher has given up for want of its socket, or has a QEMU that holds its region.
void await_earlier_launches(const fs::path& alias, const Places& places) {
  const auto deadline = std::chrono::steady_clock::now() + 5s;
  for (const auto& [uuid, record] : launches_by_uuid(places)) {
    if (record.alias != alias || record.ran) continue;
    while (is_alive(record.starter) && !record.has_lost_region() && users_of(record.region).empty()) {
      if (std::chrono::steady_clock::now() > deadline)
        throw BadInput(fmt::format("an earlier QEMU of {} is still starting. Try again", record.vm));
      platform::sleep_for(20ms);
    }
  }
}

// Of launches by this name, those whose QEMU has ended or never came.
void end_unused_launches(const fs::path& alias, const Places& places) {
  clear_alias(watcher_socket({.region = alias}));
  await_earlier_launches(alias, places);
  const auto turn = turn_among_launches(places);
  for (const auto& [uuid, record] : launches_by_uuid(places)) {
    if (record.alias == alias && users_of(record.region).empty()) end_launch(places, uuid);
  }
}

void let_group_in(const Machine& machine, const LaunchRecord& record, gid_t group) {
  grant_group(record.region, group);
  if (!machine.devices.ring.empty()) grant_group(regions::ring_path(machine.regions), group);
  give_socket(machine.devices, static_cast<uid_t>(-1), group);
}

// The caller has locked the alias.
Launched launch_in_turn(const PlainLaunch& asked, const Launcher& launcher, const Places& places) {
  const Devices& devices = launcher.machine().devices;
  const std::string& uuid = launcher.machine().uuid;
  end_unused_launches(devices.region, places);

  Launched launched{.record = {.alias = devices.region, .vm = asked.name, .starter = process_id(::getpid())},
                    .arguments = watched_arguments(devices)};
  LaunchRecord& record = launched.record;
  std::int64_t tsc_hz = 0;
  if (exists(places.root / "dev/kvm")) {
    tsc_hz = asked.tsc_hz != 0 ? asked.tsc_hz : default_tsc_hz(places);
    const auto for_tsc = tsc_arguments(tsc_hz);
    launched.arguments.insert(launched.arguments.begin(), for_tsc.begin(), for_tsc.end());
    record.rate = tsc_rate(tsc_hz, places);
    record.trouble = doubt_of_host(record.rate, places);
  } else {
    record.rate = {.doubt = "it is emulated"};
    record.trouble =
        "this host has no KVM, and a pause freezes an emulated TSC. Its agent needs pauses_are_marked, and "
        "each pause `cotime mark`";
  }

  const Terms terms{
      .vouched = record.trouble.empty(), .may_change_epoch = asked.may_change_epoch, .rate = record.rate};
  try {
    // The watcher vouches, once it has seen the QEMU.
    launcher.provide_region(record, {.may_change_epoch = terms.may_change_epoch, .rate = terms.rate});
    record.vouched = terms.vouched;
    if (!devices.ring.empty()) launcher.provide_ring();
    Watch watch = watch_of(record.region, devices, terms, places);
    watch.launch = uuid;
    watch.tsc_hz = terms.vouched ? tsc_hz : 0;
    record.starter = process_id(start_watcher(watch));
    write_launch(places, uuid, record);
    if (asked.group) let_group_in(launcher.machine(), record, *asked.group);
  } catch (const std::exception&) {
    clear_alias(watcher_socket(devices));
    end_launch(places, uuid);
    throw;
  }
  return launched;
}

}  // namespace

void end_unused_launch(const fs::path& region, const Places& places) {
  const fs::path alias = name_for_qemu(region);
  const auto is_unused = [&](const auto& launch) {
    return launch.second.alias == alias && users_of(launch.second.region).empty();
  };
  if (std::ranges::any_of(launches_by_uuid(places), is_unused)) end_unused_launches(alias, places);
  for (const auto& [uuid, record] : launches_by_uuid(places)) {
    if (record.alias == alias && record.region == region && !record.has_lost_region())
      throw BadInput(region.string() +
                     " belongs to a launch, and ends with its QEMU. Shut that VM down first");
  }
}

Launched launch(const PlainLaunch& asked, const Places& places) {
  const fs::path region = regions::guest_path(asked.regions, asked.name);
  Devices devices{.carrier = asked.carrier, .region = name_for_qemu(region)};
  if (asked.carrier == regions::Carrier::kIvshmem)
    devices.ring = name_for_qemu(regions::ring_path(asked.regions));
  const std::string uuid = to_string(boost::uuids::random_generator{}());
  const Launcher launcher(
      {.name = asked.name, .uuid = uuid, .regions = asked.regions, .provisioned = region, .devices = devices},
      places);

  // Two launches at once could leave the socket of one beside the alias of the other.
  lock_alias(places, devices.region, uuid, ::getpid());
  const auto unlock = [&] { unlock_alias(places, devices.region, uuid, [] { return true; }); };
  try {
    Launched launched = launch_in_turn(asked, launcher, places);
    unlock();
    return launched;
  } catch (const std::exception&) {
    unlock();
    clear_unused_alias(places, devices.region);
    throw;
  }
}

}  // namespace cotime::vm
