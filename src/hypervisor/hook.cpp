#include "hypervisor/hook.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <pwd.h>
#include <syslog.h>
#include <unistd.h>

#include <fstream>
#include <tuple>

#include "common/base/errors.h"
#include "hypervisor/alias.h"
#include "hypervisor/alias_lock.h"
#include "hypervisor/launch_record.h"
#include "hypervisor/launcher.h"
#include "hypervisor/namespace_description.h"
#include "hypervisor/own_arguments.h"
#include "hypervisor/region_files.h"
#include "hypervisor/watch.h"
#include "protocol/regions/ownership.h"
#include "protocol/regions/predecessors.h"
#include "protocol/transport/device.h"

namespace cotime::vm {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

constexpr std::string_view kEmulated =
    "it is emulated, so a pause freezes its TSC. Its agent needs pauses_are_marked, and each pause `cotime "
    "mark`";

uid_t user_id(const std::string& user) {
  if (user.starts_with('+')) return static_cast<uid_t>(std::stoul(user));
  const passwd* entry = ::getpwnam(user.c_str());  // NOLINT(concurrency-mt-unsafe): one thread.
  return entry != nullptr ? entry->pw_uid : static_cast<uid_t>(std::stoul(user));
}

Machine machine_for(const Definition& definition, const Devices& devices) {
  Machine machine{.name = definition.name(),
                  .uuid = definition.uuid(),
                  .regions = definition.regions(),
                  .devices = devices};
  if (!devices.region.empty())
    machine.provisioned =
        machine.regions / devices.region.string().substr(machine.regions.string().size() + 1);
  return machine;
}

class HookSteps : Launcher {
 public:
  HookSteps(const Definition& definition, const Devices& devices, const Places& places)
      : Launcher(machine_for(definition, devices), places),
        definition_(definition),
        devices_(machine().devices),
        places_(places),
        uuid_(machine().uuid) {}

  // These come before libvirt checks that the VM is not running already, so they leave its region alone.
  void rehearse() const {
    const fs::path trial = definition_.regions() / ("trial-" + uuid_);
    regions::require_honest_path(definition_.regions());
    attempt([&] { regions::create_folder(places_.running()); });
    const auto turn = turn_among_launches(places_);
    regions::remove_entry(trial);
    try {
      make_region(trial, devices_.carrier);
    } catch (const std::exception& error) {
      regions::remove_entry(trial);
      refuse(error.what());
    }
    regions::remove_entry(trial);
    attempt([&] { replace_text(resume_note(), definition_.name()); });
  }

  void prepare(std::int64_t daemon) const {
    const bool resumes = take_resume_note();
    attempt([&] { lock_alias(places_, devices_.region, uuid_, daemon); });
    attempt([&] { end_launch(places_, uuid_); });  // In case libvirt missed the end of the last one.
    // From here on, QEMU finds this launch's region or zeros, and a restored guest trusts neither unchecked.
    clear_alias(devices_.region);
    LaunchRecord record;
    record.alias = devices_.region;
    record.vm = definition_.name();
    record.starter = process_id(daemon);
    const TscRate rate = definition_.is_kvm() ? tsc_rate(certain_tsc_hz(definition_), places_)
                                              : TscRate{.doubt = "it is emulated"};
    const std::string doubt = doubt_of_tsc(rate);
    const Terms terms{
        .vouched = doubt.empty(), .may_change_epoch = definition_.may_change_epoch(), .rate = rate};
    record.trouble = attempt([&] {
      provide_region(record, terms);
      if (has_watcher())
        record.watcher = process_id(start_watcher(watch_of(record.region, devices_, terms, places_)));
    });
    // A revert would copy a saved region, and all that it vouches for, over a blank NVDIMM.
    if ((resumes || has_watcher()) && !record.trouble.empty()) {
      release();
      refuse(record.trouble);
    }
    if (record.trouble.empty() && !record.vouched) {
      record.trouble = doubt;
      log(record.trouble);
    }
    if (record.guest.empty()) attempt([&] { provide_blank(); });
    if (!devices_.ring.empty()) provide_ring();
    attempt([&] { write_launch(places_, uuid_, record); });
  }

  // libvirt has now chosen QEMU's user.
  void start() const {
    // An alias is in a folder that anybody can write, so the files go by their other names.
    const LaunchRecord record = launch_of(uuid_, places_).value_or(LaunchRecord{});
    const fs::path region = record.guest.empty() ? blank() : record.region;
    const fs::path ring = devices_.ring.empty() ? fs::path{} : regions::ring_path(definition_.regions());
    for (const fs::path& file : {region, ring}) {
      if (fs::exists(file)) attempt([&] { grant(file, qemu_user()); });
    }
    if (has_watcher()) attempt([&] { give_socket(devices_, qemu_user(), static_cast<gid_t>(-1)); });
  }

  // QEMU has the file open. Without the name, no other QEMU can open it.
  void started() const {
    if (devices_.carrier == regions::Carrier::kIvshmem) attempt([&] { leave_alias_to_qemu(); });
    remove_alias();
    attempt([&] {
      auto record = launch_of(uuid_, places_);
      if (!record) return;
      record->ran = true;
      write_launch(places_, uuid_, *record);
    });
  }

  void release() const {
    remove_alias();
    const auto record = launch_of(uuid_, places_);
    attempt([&] { end_launch(places_, uuid_); });
    if (record) attempt([&] { clear_unused_alias(places_, record->alias); });
    attempt([&] { fs::remove(resume_note()); });
    attempt([&] { remove_provisioned(); });  // The hook may not have seen the VM start.
    // If its region was deleted by hand, only root can find out that nobody has that any more.
    if (record && !record->region.empty())
      attempt(
          [&] { std::ignore = regions::find_strays(record->region.parent_path(), regions::Record::kPrune); });
  }

 private:
  [[nodiscard]] bool has_watcher() const { return devices_.carrier == regions::Carrier::kNvdimm; }

  // A VM that libvirt does not confine has no label. It runs as qemu.conf's user, who is given that folder.
  [[nodiscard]] uid_t qemu_user() const {
    if (const std::string user = definition_.qemu_user(); !user.empty()) return user_id(user);
    return platform::facts_of(platform::Descriptor::open(places_.root / "var/lib/libvirt/qemu", O_PATH))
        .st_uid;
  }

  void log(const std::string& trouble) const {
    ::syslog(LOG_WARNING, "VM %s is not vouched for: %s", definition_.name().c_str(), trouble.c_str());
  }

  [[noreturn]] void refuse(std::string_view cause) const {
    throw LaunchRefused(fmt::format("{} is not resumed here, since its clock could not be told: {}",
                                    definition_.name(), cause));
  }

  // Nothing else tells `prepare` that the VM is about to resume, and not to boot.
  [[nodiscard]] fs::path resume_note() const { return places_.running() / (uuid_ + ".resumes"); }

  // A load that libvirt gives up before `prepare`, as over a changed name, tells no hook and leaves its note.
  [[nodiscard]] bool take_resume_note() const {
    constexpr auto kLongestWayToPrepare = 60s;  // Twice libvirt's wait for a VM that is busy.
    std::string name;
    std::getline(std::ifstream{resume_note()}, name);
    std::error_code absent;
    const auto written = fs::last_write_time(resume_note(), absent);
    return fs::remove(resume_note(), absent) && name == definition_.name() &&
           written > fs::file_time_type::clock::now() - kLongestWayToPrepare;
  }

  [[nodiscard]] fs::path blank() const { return places_.lasting() / ("blank-" + uuid_); }

  // It opens the name again if the device is unplugged and plugged in, for which libvirt runs no hook.
  void leave_alias_to_qemu() const {
    pid_t qemu = 0;
    std::ifstream{places_.root / "run/libvirt/qemu" / (definition_.name() + ".pid")} >> qemu;
    const auto record = launch_of(uuid_, places_);
    if (qemu == 0 || !record || record->guest.empty()) return;
    const auto file = regions::open_entry(record->region, platform::Access::kRead);
    if (platform::id_of(platform::facts_of(file)) != record->file()) return;
    unlock_alias(places_, devices_.region, uuid_, [&] { return confine_alias(file, devices_.region, qemu); });
  }

  void remove_alias() const {
    attempt([&] {
      unlock_alias(places_, devices_.region, uuid_);
      fs::remove(blank());
    });
  }

  // Why the hook cannot vouch, if so. Under KVM only a new launch changes the TSC. An emulator stops it at
  // each pause, and tells no hook.
  [[nodiscard]] std::string doubt_of_tsc(const TscRate& rate) const try {
    if (!definition_.is_kvm()) return std::string{kEmulated};
    require_tsc_as_attached(definition_);
    return doubt_of_host(rate, places_);
  } catch (const std::exception& error) {
    return error.what();
  }

  // On a disk, since QEMU dies when it touches shared memory that is full.
  void provide_blank() const {
    replace_text(blank(), "");
    fs::permissions(blank(), fs::perms::owner_read | fs::perms::owner_write);
    fs::resize_file(blank(), devices_.carrier == regions::Carrier::kPmem ? regions::kPmemFileSize
                                                                         : transport::kPrivateDeviceSize);
    // A guest reads this only as it boots, and a later launch may put a region behind the same device.
    if (devices_.carrier == regions::Carrier::kPmem)
      attempt([&] { describe_namespace(platform::Descriptor::open(blank(), O_WRONLY)); });
    point_alias(blank(), devices_.region);
  }

  const Definition& definition_;
  const Devices& devices_;
  const Places& places_;
  const std::string& uuid_;
};

}  // namespace

void run_hook(std::string_view operation, const Definition& definition, std::int64_t daemon,
              const Places& places) {
  const auto devices = definition.devices();
  // Devices may have been unplugged since the start.
  if (!devices && operation != "release") return;
  ::openlog("cotime", 0, LOG_DAEMON);
  const HookSteps steps(definition, devices.value_or(Devices{}), places);
  if (operation == "restore" || operation == "migrate") steps.rehearse();
  if (operation == "prepare") steps.prepare(daemon);
  if (operation == "start") steps.start();
  if (operation == "started") steps.started();
  if (operation == "release") steps.release();
}

}  // namespace cotime::vm
