#include "daemon/standby/standby_session.h"

#include <algorithm>
#include <utility>

#include "common/base/errors.h"
#include "common/base/shortfalls.h"
#include "common/platform/file_facts.h"
#include "common/platform/lease.h"
#include "common/platform/lost_pages.h"
#include "daemon/reference/reference_monitor.h"
#include "monitor/duty.h"
#include "protocol/regions/inquiry.h"
#include "protocol/regions/ownership.h"
#include "protocol/regions/regions.h"

namespace cotime::host {
namespace {

Options on_terms_of(const Briefing& briefing, Options options) {
  if (!briefing.has_own_clocks)
    throw BadInput("the daemon is in another time namespace, so its clocks are not the standby's");
  options.reference = briefing.reference;
  options.steering_limit_ppm = briefing.terms.steering_limit_ppm;
  return options;
}

}  // namespace

// The sleep hook holds the guests' alarms by itself, and only a daemon lifts them. So the standby has no use
// for its notice.
StandbySession::StandbySession(Options options, int priority, const Briefing& briefing,
                               platform::FaultPoints& faults, const std::shared_ptr<SourceAnswers>& answers)
    : options_(on_terms_of(briefing, std::move(options))),
      faults_(faults),
      reference_(options_.reference),
      notes_file_(regions::open_entry(regions::notes_path(options_.regions), platform::Access::kWrite)),
      lock_(regions::own_entry(regions::notes_path(options_.regions), "standby")),
      machine_({}, platform::MachineWatch::Cpus::kWatched),
      guests_(briefing.guests) {
  Reference::News& news = reference_.news();
  news.notes = join_notes(notes_file_, options_.regions, briefing.terms.word);
  news.timescale = briefing.terms.timescale;
  news.terms = briefing.terms.word;
  troubles_seen_ = news.notes->duty.standing.load().troubles;
  static_cast<void>(map_regions());
  news.notes->duty.standby_shortfalls = shortfall_bits();
  responders_.emplace(options_, priority, reference_, port_table(), faults, answers);
}

// True if it has mapped any. One that fails, for want of memory or since it has been cut short, holds up no
// other.
bool StandbySession::map_regions() {
  bool mapped = false;
  std::string failure;
  for (auto& [member, file] : guests_) {
    if (member.mapping) continue;
    try {
      member.mapping = std::make_shared<const platform::Mapping>(
          *file, regions::guest_path(options_.regions, member.name), platform::Access::kWrite,
          sizeof(transport::GuestRegion), regions::region_offset(platform::facts_of(*file)));
      mapped = true;
    } catch (const std::runtime_error& error) {
      failure = error.what();
    }
  }
  const auto report = [&failure] {
    if (!failure.empty()) throw std::runtime_error(failure);
  };
  mapping_trouble_.attempt(report, "cannot yet stand by for a guest: ");
  return mapped;
}

bool StandbySession::has_lost_its_ring() const { return ring_->replaced() && exists(ring_->path()); }

PortTable StandbySession::port_table() {
  if (!ring_ || has_lost_its_ring()) {
    ring_ = std::make_shared<const platform::Mapping>(regions::map_unchecked<transport::RingRegion>(
        regions::ring_path(options_.regions), platform::Access::kWrite));
  }
  PortTable table{ring_};
  for (const BriefedGuest& guest : guests_) {
    if (!guest.member.mapping) continue;
    if (removed_.contains(guest.member.serial)) {
      table.withdrawn += guest.member.digest();
      continue;
    }
    faults_.assigned(guest.member.port, guest.member.name);
    table.members.push_back(guest.member);
  }
  reference_.news().notes->duty.standby_guests = table.members.size();
  return table;
}

void StandbySession::adopt(std::vector<BriefedGuest> guests) {
  std::map<std::uint64_t, std::shared_ptr<const platform::Mapping>> mappings;
  for (const BriefedGuest& guest : guests_) mappings.emplace(guest.member.serial, guest.member.mapping);
  for (BriefedGuest& guest : guests) guest.member.mapping = mappings[guest.member.serial];
  guests_ = std::move(guests);
  static_cast<void>(map_regions());
  responders_->adopt(port_table());
}

// A daemon cannot dismiss a standby whose notes have been deleted, and one of 0.7.0 knows of none.
bool StandbySession::is_over() const {
  const ino_t named = platform::facts_of(regions::notes_path(options_.regions)).st_ino;
  return reference_.news().notes->duty.terms != reference_.news().terms ||
         (named != 0 && named != platform::facts_of(notes_file_).st_ino);
}

void StandbySession::poll() {
  reference_.mend();
  poll_machine();
  reference_.news().notes->duty.standby_shortfalls = shortfall_bits();
  if (mapping_trouble_.stands() && map_regions()) responders_->adopt(port_table());
  if (std::exchange(lost_pages_, platform::lost_pages()) != lost_pages_) {
    ring_->restore();
    for (const auto& [member, file] : guests_) {
      if (member.mapping) member.mapping->restore(*file);
    }
  }
  const bool alone =
      monitor::report_of(reference_.news().notes->duty).daemon_silent > records::kLongestUnwatched;
  const records::ReferenceState state = reference_.news().notes->duty.standing.state();
  if (std::exchange(logged_, state) != state) log_reference(state);
  if (alone || !removed_.empty()) follow_folder();
  if (alone && !regions::daemon_of(options_.regions)) answer_inquiries();
}

// It does not leave this to the daemon, which may be about to die. Nothing is served after a trouble until a
// daemon has looked too, so one that has begun since the last poll covers what this one finds.
void StandbySession::poll_machine() {
  Reference::News& news = reference_.news();
  const std::uint32_t troubles = news.notes->duty.standing.load().troubles;
  const platform::MachineNews found = machine_.poll(false);
  const bool covered = std::exchange(troubles_seen_, troubles) != troubles;
  if (const auto trouble = trouble_in(found); trouble != records::ReferenceState::kFine && !covered)
    news.tell_of(trouble);
  if (found.cpu_started) mark_vms(options_.regions, *responders_->port_table());
}

// A guest that still has a removed region may not be found and marked there, so it is served no more. An
// agent makes a deleted ring again.
void StandbySession::follow_folder() {
  std::set<std::uint64_t> removed;
  for (const BriefedGuest& guest : guests_) {
    if (guest.member.mapping && guest.member.mapping->replaced()) removed.insert(guest.member.serial);
  }
  if (std::exchange(removed_, removed) != removed || has_lost_its_ring()) responders_->adopt(port_table());
}

void StandbySession::answer_inquiries() const {
  for (const std::string& name : regions::open_inquiries(options_.regions)) {
    const auto guest = std::ranges::find_if(guests_, [&](const BriefedGuest& each) {
      return each.member.name == name && !removed_.contains(each.member.serial);
    });
    regions::answer_inquiry(
        options_.regions, name,
        guest == guests_.end() ? std::nullopt : platform::has_other_openers(*guest->file));
  }
}

}  // namespace cotime::host
