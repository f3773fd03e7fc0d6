#include "vm/hook.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <pwd.h>
#include <syslog.h>
#include <unistd.h>

#include <algorithm>
#include <cctype>
#include <fstream>

#include "base/errors.h"
#include "platform/scheduling.h"
#include "platform/stable_counter.h"
#include "regions/folder_lock.h"
#include "regions/ownership.h"
#include "regions/repair.h"
#include "regions/replacement.h"
#include "transport/device.h"
#include "vm/alias.h"
#include "vm/alias_lock.h"
#include "vm/launch_record.h"
#include "vm/marking.h"
#include "vm/namespace_description.h"
#include "vm/own_arguments.h"
#include "vm/qualification.h"
#include "vm/region_files.h"

namespace cotime::vm {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

constexpr std::string_view kEmulated =
    "it is emulated, so a pause freezes its TSC. Its agent needs pauses_are_marked, and each pause `cotime "
    "mark`";

constexpr std::string_view kUnstable =
    "this host's kernel has withdrawn its TSC, so KVM moves the VM's all the time. See the host's dmesg";

// Only root's hooks take that lock. Each may look through every process, and all of a host's VMs may start at
// once.
constexpr Nanos kNamingPatience = 60s;

uid_t user_id(const std::string& user) {
  if (user.starts_with('+')) return static_cast<uid_t>(std::stoul(user));
  const passwd* entry = ::getpwnam(user.c_str());  // NOLINT(concurrency-mt-unsafe): one thread.
  return entry != nullptr ? entry->pw_uid : static_cast<uid_t>(std::stoul(user));
}

class Launcher {
 public:
  Launcher(const Definition& definition, Devices devices, const Places& places)
      : definition_(definition), devices_(std::move(devices)), places_(places), uuid_(definition.uuid()) {}

  // These come before libvirt checks that the VM is not running already, so they leave its region alone.
  void rehearse() const {
    const fs::path trial = definition_.regions() / ("trial-" + uuid_);
    regions::require_honest_path(definition_.regions());
    attempt([&] { regions::create_folder(places_.running()); });
    const auto turn = turn_among_hooks();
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
    attempt([&] { end_launch(uuid_); });  // In case libvirt missed the end of the last one.
    // From here on, QEMU finds this launch's region or zeros, and a restored guest trusts neither unchecked.
    clear_alias(devices_.region);
    LaunchRecord record{.alias = devices_.region, .vm = definition_.name(), .starter = process_id(daemon)};
    const std::string doubt = doubt_of_tsc();
    record.trouble = attempt([&] { provide_region(record, doubt.empty()); });
    if (resumes && record.guest.empty()) {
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
    const std::string user = definition_.qemu_user();
    if (user.empty()) return;
    // An alias is in a folder that anybody can write, so the files go by their other names.
    const LaunchRecord record = launch_of(uuid_, places_).value_or(LaunchRecord{});
    const fs::path region = record.guest.empty() ? blank() : record.region;
    const fs::path ring = devices_.ring.empty() ? fs::path{} : regions::ring_path(definition_.regions());
    for (const fs::path& file : {region, ring}) {
      if (fs::exists(file)) attempt([&] { grant(file, user_id(user)); });
    }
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
    attempt([&] { end_launch(uuid_); });
    if (record) attempt([&] { clear_unused_alias(places_, record->alias); });
    attempt([&] { fs::remove(resume_note()); });
    attempt([&] { remove_provisioned(); });  // The hook may not have seen the VM start.
  }

 private:
  void log(const std::string& trouble) const {
    ::syslog(LOG_WARNING, "VM %s is not vouched for: %s", definition_.name().c_str(), trouble.c_str());
  }

  // Returns the trouble, if any.
  std::string attempt(const auto& step) const {
    try {
      step();
      return "";
    } catch (const std::exception& error) {
      ::syslog(LOG_ERR, "VM %s: %s", definition_.name().c_str(), error.what());
      return error.what();
    }
  }

  [[noreturn]] void refuse(std::string_view cause) const {
    throw LaunchRefused(fmt::format("{} is not resumed here, since its clock could not be told: {}",
                                    definition_.name(), cause));
  }

  // For choosing a name, and for taking room, which a rehearsal would otherwise deny to a real launch.
  [[nodiscard]] regions::FolderLock turn_among_hooks() const {
    return regions::FolderLock(places_.running(), kNamingPatience);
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

  [[nodiscard]] bool is_launched(const fs::path& region) const {
    return std::ranges::any_of(launches_by_uuid(places_),
                               [&](const auto& launch) { return launch.second.region == region; });
  }

  // No process has it open, and no other VM is about to.
  [[nodiscard]] bool is_free(const fs::path& region) const {
    return !is_launched(region) && users_of(region).empty();
  }

  // The VM's name, if a region may have it and it is free. Otherwise as much of the UUID is added as it
  // takes.
  [[nodiscard]] std::string guest_name() const {
    constexpr std::size_t kLongest = 64;
    constexpr std::size_t kUuidDigits = 8;
    std::string name = definition_.name().substr(0, kLongest);
    std::ranges::replace_if(
        name, [](char c) { return std::isalnum(static_cast<unsigned char>(c)) == 0 && c != '.' && c != '-'; },
        '_');
    std::vector<std::string> choices;
    if (name == definition_.name()) choices.push_back(name);
    for (const std::string& suffix : {uuid_.substr(0, kUuidDigits), uuid_})
      choices.push_back(name.substr(0, kLongest - suffix.size() - 1) + "-" + suffix);
    for (const std::string& choice : choices) {
      if (is_free(regions::guest_path(definition_.regions(), choice))) return choice;
    }
    throw std::runtime_error("other guests have every name that its region could have");
  }

  // Why the hook cannot vouch, if so. Under KVM only a new launch changes the TSC. An emulator stops it at
  // each pause, and tells no hook.
  [[nodiscard]] std::string doubt_of_tsc() const try {
    if (!definition_.is_kvm()) return std::string{kEmulated};
    require_tsc_as_attached(definition_);
    return std::string{platform::ClockSourceFiles(places_.root / "sys").read().tsc_withdrawn() ? kUnstable
                                                                                               : ""};
  } catch (const std::exception& error) {
    return error.what();
  }

  void mark_and_vouch(transport::GuestRegion& region, bool sound) const {
    await_daemon(region);
    {
      const regions::FolderLock turn(definition_.regions());
      mark_region(region.host_status, definition_.regions());
    }
    region.launch.write({.pauses_are_marked = sound ? 1U : 0U,
                         .shared_oscillator = sound && has_pass(places_) ? 1U : 0U,
                         .may_change_epoch = definition_.may_change_epoch() ? 1U : 0U});
  }

  // A marker carries the host's time only in a region that a daemon has served. One without it is safe too.
  void await_daemon(const transport::GuestRegion& region) const {
    if (!regions::daemon_of(definition_.regions())) return;
    for (auto waited = 0ms; waited < 1s && region.host_status.timescale == 0; ++waited)
      platform::sleep_for(1ms);
  }

  // `cotime provision` may have made a region under the device's name, which no launch needs.
  void remove_provisioned() const {
    if (devices_.region.empty()) return;
    const fs::path folder = definition_.regions();
    const fs::path unused = folder / devices_.region.string().substr(folder.string().size() + 1);
    if (fs::exists(unused) && is_free(unused)) regions::remove_region(unused);
  }

  // Until the record is written, the name looks free to the hook of another VM.
  std::string claim_region(LaunchRecord& record) const {
    const auto turn = turn_among_hooks();
    turn.require_turn();
    attempt([&] { end_abandoned_launches(); });
    remove_provisioned();
    std::string guest = guest_name();
    record.region = regions::guest_path(definition_.regions(), guest);
    attempt([&] { write_launch(places_, uuid_, record); });
    regions::remove_region(record.region);
    make_region(record.region, devices_.carrier);
    return guest;
  }

  void provide_region(LaunchRecord& record, bool sound) const {
    regions::require_honest_path(definition_.regions());
    const std::string guest = claim_region(record);
    const auto file = regions::open_entry(record.region, platform::Access::kWrite);
    std::tie(record.device, record.inode) = platform::id_of(platform::facts_of(file));
    regions::change_region(file, record.region,
                           [&](transport::GuestRegion& region) { mark_and_vouch(region, sound); });
    give_alias(file, record.region, devices_.region);
    record.guest = guest;
    record.vouched = sound;
  }

  // A guest can do without the ring, but must not get another user's file for it.
  void provide_ring() const {
    const fs::path ring = regions::ring_path(definition_.regions());
    const auto link = [&] {
      make_ring(ring);
      give_alias(regions::open_entry(ring, platform::Access::kWrite), ring, devices_.ring);
    };
    if (!attempt(link).empty()) attempt([&] { clear_alias(devices_.ring); });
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

  void end_launch(const std::string& uuid) const {
    const auto record = launch_of(uuid, places_);
    forget_launch(places_, uuid);
    if (record && !record->has_lost_region() && !is_launched(record->region))
      regions::remove_region(record->region);
  }

  // A libvirt daemon that dies before QEMU has started tells no hook, and nor does its successor.
  void end_abandoned_launches() const {
    auto orphans = launches_by_uuid(places_);
    std::erase_if(orphans,
                  [](const auto& launch) { return launch.second.ran || is_alive(launch.second.starter); });
    if (orphans.empty()) return;
    const RegionUsers users = users_of_regions();
    if (!users.unseen.empty()) return;
    for (const auto& [uuid, record] : orphans) {
      // An earlier release's record has no device, and a VM with a blank one has no region to keep open.
      const auto is_its_region = [&record](const auto& used) { return used.first.second == record.inode; };
      const bool blank = record.guest.empty() && !record.trouble.empty();
      const bool unknown = record.inode == 0 && !users_of(record.region).empty();
      if (blank || unknown || std::ranges::any_of(users.known, is_its_region)) continue;
      unlock_alias(places_, record.alias, uuid);
      end_launch(uuid);
    }
  }

  const Definition& definition_;
  Devices devices_;
  const Places& places_;
  std::string uuid_;
};

}  // namespace

void run_hook(std::string_view operation, const Definition& definition, std::int64_t daemon,
              const Places& places) {
  const auto devices = definition.devices();
  // Devices may have been unplugged since the start.
  if (!devices && operation != "release") return;
  ::openlog("cotime", 0, LOG_DAEMON);
  const Launcher launcher(definition, devices.value_or(Devices{}), places);
  if (operation == "restore" || operation == "migrate") launcher.rehearse();
  if (operation == "prepare") launcher.prepare(daemon);
  if (operation == "start") launcher.start();
  if (operation == "started") launcher.started();
  if (operation == "release") launcher.release();
}

}  // namespace cotime::vm
