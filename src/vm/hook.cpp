#include "vm/hook.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <pwd.h>
#include <syslog.h>
#include <unistd.h>

#include <algorithm>
#include <cctype>

#include "base/errors.h"
#include "platform/owner_lock.h"
#include "platform/scheduling.h"
#include "platform/stable_counter.h"
#include "transport/device.h"
#include "transport/marking.h"
#include "transport/replacement.h"
#include "vm/alias_lock.h"
#include "vm/launch_record.h"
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
    fs::remove(trial);
    try {
      make_region(trial, devices_.carrier);
    } catch (const std::exception& error) {
      fs::remove(trial);
      throw std::runtime_error(fmt::format("{} is not resumed here, since its clock could not be told: {}",
                                           definition_.name(), error.what()));
    }
    fs::remove(trial);
  }

  void prepare(std::int64_t daemon) const {
    attempt([&] { lock_alias(places_, devices_.region, uuid_, daemon); });
    attempt([&] { end_launch(); });  // In case libvirt missed the end of the last one.
    // From here on, QEMU finds this launch's region or zeros, and a restored guest trusts neither unchecked.
    fs::remove(devices_.region);
    LaunchRecord record{.alias = devices_.region};
    record.trouble = attempt([&] { provide_region(record); });
    if (record.trouble.empty() && !record.vouched) {
      record.trouble = definition_.is_kvm() ? kUnstable : kEmulated;
      log(record.trouble);
    }
    if (!fs::exists(devices_.region)) attempt([&] { provide_blank(); });
    attempt([&] { write_launch(places_, uuid_, record); });
  }

  // libvirt has now chosen QEMU's user.
  void start() const {
    const std::string user = definition_.qemu_user();
    if (user.empty()) return;
    const fs::path region = fs::is_symlink(devices_.region) ? blank() : devices_.region;
    for (const fs::path& file : {region, devices_.ring}) {
      if (fs::exists(file)) attempt([&] { grant(file, user_id(user)); });
    }
  }

  // QEMU has the file open. Without the name, no other QEMU can open it.
  void started() const {
    attempt([&] {
      unlock_alias(places_, devices_.region, uuid_);
      fs::remove(blank());
    });
  }

  void release() const {
    started();
    attempt([&] { end_launch(); });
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

  [[nodiscard]] fs::path blank() const { return places_.lasting() / ("blank-" + uuid_); }

  [[nodiscard]] bool is_launched(const fs::path& region) const {
    return std::ranges::count(launches(places_), region, &LaunchRecord::region) != 0;
  }

  // No process has it open, and no other VM is about to.
  [[nodiscard]] bool is_free(const fs::path& region) const {
    return !is_launched(region) && users_of(region).empty();
  }

  // The VM's name, if a region may have it and it is free.
  [[nodiscard]] std::string guest_name() const {
    constexpr std::size_t kLongest = 64;
    constexpr std::size_t kUuidDigits = 8;
    std::string name = definition_.name().substr(0, kLongest);
    std::ranges::replace_if(
        name, [](char c) { return std::isalnum(static_cast<unsigned char>(c)) == 0 && c != '.' && c != '-'; },
        '_');
    if (name == definition_.name() && is_free(transport::guest_path(definition_.regions(), name))) {
      return name;
    }
    return name.substr(0, kLongest - kUuidDigits - 1) + "-" + uuid_.substr(0, kUuidDigits);
  }

  // Returns whether it vouched.
  bool mark_and_vouch(transport::GuestRegion& region) const {
    await_daemon(region);
    transport::raise_marker(region.host_status);
    // Under KVM only a new launch changes the TSC. An emulator stops it at each pause, and tells no hook.
    const bool sound =
        definition_.is_kvm() && !platform::ClockSourceFiles(places_.root / "sys").read().tsc_withdrawn();
    region.launch.write({.pauses_are_marked = sound ? 1U : 0U,
                         .shared_oscillator = sound && has_pass(places_) ? 1U : 0U,
                         .may_change_epoch = definition_.may_change_epoch() ? 1U : 0U});
    return sound;
  }

  // A marker carries the host's time only in a region that a daemon has served. One without it is safe too.
  void await_daemon(const transport::GuestRegion& region) const {
    const fs::path lock = transport::daemon_lock_path(definition_.regions());
    if (!fs::exists(lock) || !platform::owner_of(lock)) return;
    for (auto waited = 0ms; waited < 1s && region.host_status.timescale == 0; ++waited)
      platform::sleep_for(1ms);
  }

  // `cotime provision` may have made a region under the device's name, which no launch needs.
  void remove_provisioned() const {
    if (devices_.region.empty()) return;
    const fs::path folder = definition_.regions();
    const fs::path unused = folder / devices_.region.string().substr(folder.string().size() + 1);
    if (fs::exists(unused) && is_free(unused)) transport::remove_region(unused);
  }

  void provide_region(LaunchRecord& record) const {
    const fs::path folder = definition_.regions();
    remove_provisioned();
    const std::string guest = guest_name();
    record.region = transport::guest_path(folder, guest);
    transport::remove_region(record.region);
    make_region(record.region, devices_.carrier);
    const auto mapping =
        transport::map_region<transport::GuestRegion>(record.region, platform::Access::kWrite);
    record.inode = mapping.inode();
    const bool vouched = mark_and_vouch(mapping.as<transport::GuestRegion>());
    link_alias(record.region, devices_.region);
    record.guest = guest;
    record.vouched = vouched;
    if (devices_.ring.empty()) return;
    attempt([&] {  // A guest can do without the ring.
      make_ring(transport::ring_path(folder));
      link_alias(transport::ring_path(folder), devices_.ring);
    });
  }

  // On a disk, since QEMU dies when it touches shared memory that is full.
  void provide_blank() const {
    replace_text(blank(), "");
    fs::permissions(blank(), fs::perms::owner_read | fs::perms::owner_write);
    fs::resize_file(blank(), devices_.carrier == transport::Carrier::kPmem ? transport::kPmemFileSize
                                                                           : transport::kPrivateDeviceSize);
    fs::create_symlink(blank(), devices_.region);
  }

  void end_launch() const {
    const auto record = launch_of(uuid_, places_);
    if (!record) return;
    forget_launch(places_, uuid_);
    if (!record->has_lost_region() && !is_launched(record->region)) transport::remove_region(record->region);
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
