#include "daemon/admission/region_folder.h"

#include <spdlog/spdlog.h>
#include <sys/inotify.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <bitset>
#include <set>

#include "common/base/errors.h"
#include "common/platform/file_facts.h"
#include "common/platform/lost_pages.h"
#include "daemon/reference/sleep_hook.h"
#include "protocol/regions/inquiry.h"
#include "protocol/regions/ownership.h"
#include "protocol/regions/regions.h"
#include "protocol/regions/repair.h"
#include "protocol/regions/replacement.h"
#include "protocol/transport/identity.h"

namespace cotime::host {
namespace {

using platform::Access;
using platform::Mapping;
using regions::AllowList;
using transport::GuestRegion;
using transport::RingRegion;

// A copy of another guest's region has that guest's announcement.
bool has_own_port(const GuestRegion& region, std::uint64_t guest_id) {
  const auto told = region.host.read();
  return told && told->port != 0 && told->guest_id == guest_id;
}

}  // namespace

platform::Descriptor RegionFolder::new_watch() {
  return platform::Descriptor{::inotify_init1(IN_NONBLOCK | IN_CLOEXEC)};
}

RegionFolder::RegionFolder(std::filesystem::path folder, platform::FaultPoints& faults,
                           platform::Descriptor watch, std::size_t places)
    : folder_(std::move(folder)), faults_(faults), watch_(std::move(watch)), places_(places) {
  despite_lost_files([this] {
    own();
    open_ring();
  });
  despite_lost_files([this] { refresh(); });
  deal_ports();
  starting_ = false;
}

// Guests keep the ports that the last daemon gave them, since a standby is serving them by those.
void RegionFolder::deal_ports() {
  std::bitset<kMaxGuests + 1> taken{1};
  for (Member& member : port_table_.members) {
    const std::uint64_t earlier = member.region().host.read().value_or(records::HostInfo{}).port;
    if (!has_own_port(member.region(), member.guest_id) || earlier > kMaxGuests || taken[earlier]) continue;
    member.port = static_cast<std::uint16_t>(earlier);
    taken.set(earlier);
  }
  for (Member& member : port_table_.members) {
    if (member.port == 0) member.port = free_port();
    faults_.assigned(member.port, member.name);
  }
}

void RegionFolder::own() {
  auto allow_list = std::make_unique<AllowList>(folder_, AllowList::Keeper::kDaemon);
  const auto path = regions::daemon_lock_path(folder_);
  // The file is the same one if it was only cut short.
  if (notes_.get() < 0 || platform::id_of(platform::facts_of(notes_)) != platform::id_of(path)) {
    lock_ = regions::own_entry(path, "cotime-host");
    notes_ = regions::open_entry(path, Access::kWrite);
  }
  if (allow_list_) holders_.enter_losses(*allow_list);
  if (follows_a_lost_record_) allow_list->note_lost_record();
  allow_list_ = std::move(allow_list);
  const auto enter = [this](const auto& file) {
    if (file && !file->replaced()) allow_list_->enter(*file);
  };
  enter(port_table_.ring);
  for (const Member& member : port_table_.members) enter(member.mapping);
  watched_ = false;
}

void RegionFolder::watch() {
  if (watch_.get() < 0) watch_ = new_watch();
  constexpr std::uint32_t kEvents =
      IN_CREATE | IN_DELETE | IN_MODIFY | IN_MOVE | IN_DELETE_SELF | IN_MOVE_SELF;
  if (watch_.get() >= 0) folder_watch_ = ::inotify_add_watch(watch_.get(), folder_.c_str(), kEvents);
  if (folder_watch_ < 0) throw_errno("cannot watch " + folder_.string() + " (see the limits in fs.inotify)");
}

void RegionFolder::open_ring() {
  const auto path = regions::ring_path(folder_);
  allow_list_->create<RingRegion>(path);
  auto ring = std::make_shared<const Mapping>(regions::map_unchecked<RingRegion>(path, Access::kWrite));
  allow_list_->accept<RingRegion>(*ring);
  if (port_table_.ring) allow_list_->forget(*port_table_.ring);
  port_table_.ring = std::move(ring);
}

// Lanes do without it.
bool RegionFolder::follow_ring() {
  const bool replaced = port_table_.ring->replaced();
  const auto follow = [&] {
    if (replaced) open_ring();
  };
  return ring_refusal_.attempt(follow, "the ring is not served: ") && replaced;
}

// A file that was cut short and has grown again is still the same region.
void RegionFolder::restore_lost_pages() {
  lost_pages_ = platform::lost_pages();
  if (!port_table_.ring->replaced()) port_table_.ring->restore();
  for (const Member& member : port_table_.members) holders_.restore(member);
}

RegionFolder::Changes RegionFolder::drain_changes() const {
  Changes changes;
  alignas(inotify_event) std::array<char, 4096> events{};
  for (ssize_t size = 0; (size = ::read(watch_.get(), events.data(), events.size())) > 0;) {
    for (const char* at = events.data(); at < events.data() + size;) {
      const auto* const event = reinterpret_cast<const inotify_event*>(at);
      const std::string_view entry = event->len == 0 ? "" : at + sizeof *event;
      at += sizeof *event + event->len;
      if (entry.empty() && event->wd != folder_watch_ && (event->mask & IN_Q_OVERFLOW) == 0) {
        changes.opened.insert(event->wd);
        continue;
      }
      // Any other with no name is about the folder itself, or says that events were lost.
      changes.everything |= entry.empty();
      if (entry.starts_with(regions::kInquiryPrefix) && (event->mask & IN_CREATE) != 0)
        changes.inquiries.emplace(entry.substr(regions::kInquiryPrefix.size()));
      if (!entry.starts_with(regions::kGuestPrefix)) {
        // The first is the kernel's name for a draft that has none yet. Each newcomer writes to the record.
        changes.others |= !entry.starts_with('#') && !entry.starts_with(regions::kInquiryPrefix) &&
                          entry != regions::daemon_lock_path({}).native();
        changes.notice |= entry == suspend_notice({}).native();
        continue;
      }
      const std::string_view guest = entry.substr(regions::kGuestPrefix.size());
      if (regions::is_guest_name(guest)) changes.guests.emplace(guest);
    }
  }
  return changes;
}

bool RegionFolder::refresh() {
  Changes changes = drain_changes();
  const std::set<std::string> inquiries = std::exchange(changes.inquiries, {});
  use_changed_ |=
      UnusedRegions::wake(port_table_, holders_, watch_.get(), changes.opened, changes.everything);
  const bool changed = follow(std::move(changes));
  holders_.follow(*allow_list_);
  for (const std::string& name : inquiries) {
    const auto member = std::ranges::find(port_table_.members, name, &Member::name);
    regions::answer_inquiry(
        folder_, name,
        member == port_table_.members.end() ? std::nullopt : holders_.inquire(*member, *allow_list_));
  }
  return changed;
}

// It looks only at the files that events name, since a crowd that boots leaves the daemon little CPU time.
bool RegionFolder::follow(Changes changes) {
  const bool lost_pages = lost_pages_ != platform::lost_pages();
  const bool disowned = allow_list_->replaced();  // A mount over the folder gives no event.
  if (!disowned) follows_a_lost_record_ = allow_list_->follows_a_lost_record();
  changes.everything |= incomplete_ || lost_pages || disowned;
  only_guests_changed_ = !changes.everything && !changes.others;
  std::error_code absent;
  notice_may_have_come_ = changes.notice || (changes.everything && exists(suspend_notice(folder_), absent));
  changes.guests.merge(refused());
  if (only_guests_changed_ && changes.guests.empty()) return false;
  incomplete_ = true;
  if (disowned) own();
  if (!watched_)
    watched_ = watch_refusal_.attempt([this] { watch(); }, "new guests wait for the next look: ");

  bool changed = follow_ring();
  const auto left = [&](const Member& member) {
    return (changes.everything || changes.guests.contains(member.name)) && has_left(member);
  };
  changed |= std::erase_if(port_table_.members, left) > 0;

  if (lost_pages) restore_lost_pages();

  std::set<std::string> newcomers = std::move(changes.guests);
  if (changes.everything) {
    const auto listed = regions::guest_names(folder_);
    newcomers = {listed.begin(), listed.end()};
  } else {
    std::erase_if(newcomers, [this](const std::string& name) {
      return !exists(std::filesystem::symlink_status(regions::guest_path(folder_, name)));
    });
  }
  std::erase_if(refusals_, [&](const auto& refusal) { return !newcomers.contains(refusal.first); });
  for (const Member& member : port_table_.members) newcomers.erase(member.name);
  changed |= admit_all(newcomers);
  incomplete_ = ring_refusal_.stands() || !watched_;
  return changed;
}

void RegionFolder::note_reference(std::uint64_t timescale, std::int64_t reference) const {
  regions::note_reference(notes_, timescale, reference);
}

std::set<std::string> RegionFolder::refused() const {
  std::set<std::string> names;
  for (const auto& refusal : refusals_) names.insert(refusal.first);
  return names;
}

bool RegionFolder::has_left(const Member& member) {
  if (!member.mapping->replaced()) return false;
  holders_.lose(member, *allow_list_);
  regions::void_region(member.region());
  allow_list_->forget(*member.mapping);
  spdlog::info("guest {} left", member.name);
  return true;
}

// One guest's bad region must not stop the service of the others, so it is logged and left alone.
// Once a search for a free place has failed, the rest are refused unseen.
bool RegionFolder::admit_all(const std::set<std::string>& newcomers) {
  std::vector<std::string> names{newcomers.begin(), newcomers.end()};
  if (starting_ && names.size() > places_)
    std::ranges::stable_partition(names, [this](const std::string& name) { return was_served(name); });
  is_full_ = false;
  bool changed = false;
  for (const std::string& name : names) {
    if (!refusals_[name].attempt([&] { admit(name); }, "guest " + name + " is not served: ")) continue;
    refusals_.erase(name);
    changed = true;
  }
  return changed;
}

bool RegionFolder::was_served(const std::string& name) const try {
  const Mapping file = regions::map_unchecked<GuestRegion>(regions::guest_path(folder_, name), Access::kRead);
  return has_own_port(file.as<GuestRegion>(), transport::identity_of(name));
} catch (const std::runtime_error&) {
  return false;
}

void RegionFolder::admit(const std::string& name) {
  const auto refuse_if_full = [this] {
    if (is_full_) throw BadInput("a daemon serves at most " + std::to_string(places_) + " guests");
  };
  refuse_if_full();
  const auto path = regions::guest_path(folder_, name);
  platform::Descriptor file = regions::open_entry(path, Access::kWrite);
  regions::label_carrier(file);
  Member member{.name = name,
                .guest_id = transport::identity_of(name),
                .serial = ++admissions_,
                .mapping = std::make_shared<const Mapping>(file, path, Access::kWrite, sizeof(GuestRegion),
                                                           regions::region_offset(platform::facts_of(file)))};
  allow_list_->accept<GuestRegion>(*member.mapping);
  if (port_table_.members.size() == places_) reclaim_a_port();
  is_full_ = port_table_.members.size() == places_;
  refuse_if_full();
  // A start logs no guest: each line starts a thread, which would double the time that a restart takes.
  if (!starting_) {
    member.port = free_port();
    faults_.assigned(member.port, name);
    spdlog::info("guest {} joined on port {}", name, member.port);
  }
  holders_.admit(member, std::move(file), *allow_list_);
  port_table_.members.push_back(std::move(member));
}

// Nothing else removes the region of a guest that is a process. The one that has been idle longest goes.
void RegionFolder::reclaim_a_port() {
  std::multimap<std::int64_t, std::vector<Member>::iterator> by_last_round;
  for (auto member = port_table_.members.begin(); member != port_table_.members.end(); ++member) {
    if (member->region().header.made_by_agent != 0)
      by_last_round.emplace(member->region().next_round_ns, member);
  }
  for (const auto& [last_round, member] : by_last_round) {
    if (holders_.is_held(*member) != false) continue;
    if (!member->mapping->replaced()) regions::remove_region(member->mapping->path());
    if (has_left(*member)) port_table_.members.erase(member);
    return;
  }
}

std::uint16_t RegionFolder::free_port() const {
  std::bitset<kMaxGuests + 1> taken;
  for (const Member& member : port_table_.members) taken.set(member.port);
  std::uint16_t port = 1;
  while (taken.test(port)) ++port;
  return port;
}

}  // namespace cotime::host
