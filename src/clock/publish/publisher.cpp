#include "clock/publish/publisher.h"

#include "clock/page/epoch.h"
#include "clock/page/met_marker.h"
#include "clock/publish/saved_clock.h"
#include "common/base/random.h"
#include "protocol/transport/deadline_store.h"
#include "protocol/transport/unplug_guard.h"

namespace cotime::clock {
namespace {

std::uint64_t epoch_of(const Entry& entry) { return entry.terms.is_set() ? entry.terms.next.model.epoch : 0; }

void hand_on(const Page& from, Page& to) {
  to.agent_area = from.agent_area;
  to.consent = from.consent;
  to.consent_as_of = from.consent_as_of;
}

// Handles may be standing at a marker that came in an outage of the daemon, and must not wait for the daemon
// to return. So the marker's date can start a clock, unless it is old or the host has consented to another
// timescale.
std::optional<Reach> reach_of_marker(const View& view, const Files& files) {
  const records::Dated& date = view.marked;
  const std::uint64_t consented = files.host_status().consented_timescale.load();
  const bool binds = date.timescale != 0 && (consented == 0 || consented == date.timescale);
  if (!binds || date.time < view.host.time) return std::nullopt;
  return Reach{date.time, date.timescale, date.timescale};
}

bool has_another_counter(const PageHeader& old, const PageHeader& next) {
  return next.counter_file != old.counter_file ||
         (old.counter_device != 0 && next.counter_device != old.counter_device);
}

}  // namespace

Publisher::Publisher(const std::filesystem::path& page, const Sources& sources, platform::FaultPoints& faults)
    : faults_(faults), owner_(page, sources), old_pages_(page, owner_.boot(), owner_.sources()) {
  // So that a missing guard is known before it is needed.
  static_cast<void>(transport::DeadlineStore(transport::kMostAllowed));
  PageOwner::Found found = owner_.find();
  if (found.files) read_found_files(*found.files, found.has_region);
  if (found.files && found.has_ceiling && !writer_->lost()) {
    owner_.resume(*found.files);
    files_ = std::move(found.files);
  } else {
    replace(found);
  }
  had_time_ = had_time_ || writer_->entry().terms.is_set();
  if (had_time_ || sources.follows_an_agent) old_pages_.recall(former_boot());
  has_stragglers_ = has_stragglers_ || old_pages_.are_in_use();
  note_.token = owner_.keep_token(note_.consent.stands());
  keep_note();
  // A handle that has had a time must not be told that there is none. Until then it reads on as it can.
  if (!owner_.installed(*files_) && (!had_time_ || writer_->entry().terms.is_set())) owner_.install(*files_);
  if (owner_.installed(*files_)) owner_.claim(*files_, writer_->entry().terms.is_set());
  catch_up();
  caught_up_ = true;
  calls_for_mending_ |= !owner_.has(*files_);
}

// Takes up the model, the note and the saved state that an earlier agent left.
void Publisher::read_found_files(Files& files, bool has_region) {
  // Nothing more may be published on a page whose readers miss the markers.
  if (!has_region || PageOwner::was_lost(files)) files.notes.lost = true;
  writer_.emplace(files.notes.shared, faults_);
  inherited_ = writer_->current();
  const auto note = note_in(files.page, files.ceiling_file);
  if (note && owner_.is_of_this_boot(note->boot) && note->epoch == epoch_of(writer_->entry())) adopt(*note);
  saved_state_ = CeilingArea::of(files.ceiling_file).saved_state_for(note_);
}

// What the files at the page's path still said as they were ended.
struct Publisher::Leftovers {
  std::optional<LostClock> clock;  // From the page.
  std::optional<Reach> reach;      // From the ceiling's file,
  EpochNote note;                  // as is this.
  bool is_watched = false;         // One of the two files will show whether a handle still has them.
};

// For an agent that finds the files lost as it starts. The new clock goes on from the old page's model if
// that is still there, and otherwise starts over.
void Publisher::replace(PageOwner::Found& found) {
  MappedFiles next = owner_.draft();
  Leftovers left = end_found_files(found, *next);

  // A page that is behind its ceiling is an older copy, which has been written back.
  const bool is_outdated =
      left.clock && found.has_ceiling && left.note.generation > left.clock->entry.terms.generation;
  if (left.clock && !is_outdated) {
    hand_on(found.files->page, next->page);
    if (left.clock->entry.terms.is_set())
      return go_on_from(std::move(next), *left.clock, left.reach, found.has_region);
  }

  inherited_ = {};
  adopt(left.note);
  saved_state_ = inherited_state_ = left.reach ? left.reach->saved_state : SavedState{};
  const bool page_was_destroyed = left.clock && (is_outdated || left.clock->entry.terms.generation == 0);
  const bool has_trace = left.reach || found.is_trace || page_was_destroyed;
  const bool may_have_had_time = recall_earlier_clock(*next, has_trace, left.is_watched);
  // A token shows that a consent stood. Only the handles are left of the clock that it was given for.
  if (!left.reach && owner_.token() != 0 && may_have_had_time)
    note_.consent = {.clock = true, .handles = true};
  start_over(std::move(next), left.reach);
}

Publisher::Leftovers Publisher::end_found_files(const PageOwner::Found& found, const Files& next) {
  Leftovers left;
  if (found.files) left.clock = writer_->end();
  left.reach = owner_.end_named(left.note);
  const bool ceiling_is_theirs = left.note.ceiling_file == platform::facts_of(owner_.ceiling()).st_ino;
  left.is_watched = leave_behind(ceiling_is_theirs);

  // If the clock has been at another path since, these files say nothing of its time or its handles.
  if (former_boot() == boot()) return left;
  const bool are_superseded =
      found.files ? next.claim().page != found.files->notes.header.claim : left.note.boot == boot();
  if (!are_superseded) return left;
  return {.note = {.token = owner_.keep_token(false)}};
}

// The new clock must start no lower than anything that a reader of the lost one may have seen.
void Publisher::go_on_from(MappedFiles next, LostClock& remains, const std::optional<Reach>& reach,
                           bool has_region) {
  if (reach && reach->time > remains.ceiling.top()) remains.ceiling = Cover::of(reach->time, 0);
  if (!has_region) {
    remains.view.markers.signal = {0};
    lift_to_reference(remains, *next);
  }
  succeed(std::move(next), remains, has_region);
}

// Works out whether a clock came before the `next` files, and whether it may still have handles. With
// `has_trace`, the clock's folder shows that one did. False if the region and the state folder deny it.
bool Publisher::recall_earlier_clock(Files& next, bool has_trace, bool is_watched) {
  const std::uint64_t saved_timescale = SavedClock::in(next).read().value_or(SavedClock{}).timescale;
  const std::uint64_t hosts_timescale = view_of(next.notes.shared, {{0}}).host.timescale;
  const bool has_new_timescale = hosts_timescale != 0 && hosts_timescale != saved_timescale;
  is_new_container_ = !has_trace && has_new_timescale && owner_.is_in_a_new_container(next);
  if (is_new_container_) SavedClock::in(next).write({});

  // If the state folder is silent, it is safer to presume that there was a clock.
  const std::optional<bool> recalled = owner_.recalls_a_time(next);
  had_time_ = has_trace || recalled.value_or(true);
  presumes_a_time_ = !has_trace && !recalled.has_value();
  has_lost_its_notes_ = has_trace && recalled == false && next.claim().boot == 0;

  if (!is_watched) {
    const bool was_here = had_time_ && owner_.had_applications(next);
    if (old_pages_.survivors().are_possible(next, was_here, recalled.value_or(false))) old_pages_.watch({});
  }
  return recalled.value_or(true);
}

// An answer counts however late it is, until the clock has been set.
void Publisher::heed_late_answer() {
  if (presumes_a_time_ && note_.epoch == 0 && owner_.recalls_a_time(*files_) == false)
    had_time_ = presumes_a_time_ = false;
}

// For the files that have just been ended. False if neither is left to show who still has them.
bool Publisher::leave_behind(bool ceiling_is_theirs) {
  const bool has_page = old_pages_.watch_page();
  const platform::Descriptor& ceiling = owner_.ceiling();
  // One that has been deleted cannot be passed on to the next agent, so it is the last resort.
  const bool has_ceiling =
      ceiling_is_theirs && ceiling.get() >= 0 && (!has_page || platform::facts_of(ceiling).st_nlink > 0);
  ended_.add(has_ceiling ? old_pages_.watch(ceiling) : ceiling);
  if (has_page || has_ceiling) has_stragglers_ = true;
  return has_page || has_ceiling;
}

// With no entry to go on from. `reach` is what the clock's folder still shows.
void Publisher::start_over(MappedFiles next, std::optional<Reach> reach) {
  const View view = view_of(next->notes.shared, {{0}});
  const auto saved_clock = SavedClock::in(*next).read();
  const bool is_ours = saved_clock &&
                       owner_.is_of_this_boot(saved_clock->label - next->notes.header.counter_file) &&
                       saved_clock->epoch != 0;
  // An old copy of the region fits no ceiling. With no ceiling, the host's consent is used by starting
  // afresh.
  const bool uses_saved_clock = is_ours && (reach ? note_.generation - saved_clock->generation <= 1
                                                  : next->host_status().consented_timescale.load() == 0);
  if (uses_saved_clock) {
    const HostTime time = saved_clock->time_at(view, next->notes.header.tick_scale);
    if (!reach) reach = {time, saved_clock->epoch, saved_clock->timescale};
    reach->time = std::max(reach->time, time);
  }
  if (!reach) next->page.consent.store(next->host_consent().load());
  if (is_ours) next->page.consent_as_of = saved_clock->generation;

  const std::optional<Reach> at_marker = reach_of_marker(view, *next);
  if (had_time_ && !is_new_container_ && !reach) reach = at_marker;
  if (!reach) return begin(std::move(next), unset_entry(random_word(), view));

  Entry first = adrift_entry(random_word(), view, reach->time, drawn_epoch(reach->epoch, random_word()),
                             reach->timescale);
  if (uses_saved_clock) {
    if (saved_clock->question && saved_clock->markers == view.markers)
      first.bound_checker.inherit(*saved_clock->question, next->notes.header.tick_scale, view.counter);
    // The lost files may be out of reach. A marker makes their readers check the claim.
    owner_.claim(*next, false);
    const transport::UnplugGuard guard;
    first.terms.markers.signal = next->host_status().change_marker(view.markers.signal);
  }
  begin(std::move(next), first);
}

// A lost region may have taken a marker along, so the counter cannot say how far observers had got.
void Publisher::lift_to_reference(LostClock& remains, const Files& next) const {
  const auto& reference = owner_.sources().reference;
  const records::Dated now = reference ? reference(next.host_status()) : records::Dated{};
  if (now.timescale == 0 || now.timescale != remains.entry.terms.next.timescale) return;
  remains.ceiling = Cover::of(std::max(remains.ceiling.top(), now.time + kSyncedLimit), 0, true);
  remains.view.counter = next.notes.shared.counter.now();  // From an earlier one, the clock would run ahead.
}

// That is a jump, but one that no reader has met. So it gets a marker.
void Publisher::change_counter(LostClock& remains, const Files& next) {
  const transport::UnplugGuard guard;
  records::Signal& signal = remains.view.markers.signal;
  if (files_->host_status().signal().present()) signal = files_->host_status().change_marker(signal);
  remains.view.counter = next.notes.shared.counter.now();
  remains.ceiling.word |= Cover::kHeld;
}

// Readers that have had no word look for the region by themselves, and take the next publication as proof
// that markers still reach it. Gives the counter's value until which that can be said.
RawTime Publisher::vouch_for_region() {
  const RawTime now = files_->notes.shared.counter.now();
  if (const RawTime silent = writer_->entry().terms.published_at + kSilence; now < silent - kSilence / 2)
    return silent;
  struct stat named{};
  const bool gone = ::stat(files_->page.region.c_str(), &named) != 0
                        ? errno == ENOENT || errno == ENOTDIR
                        : !platform::is_same_file(named, files_->notes.region_file);
  if (!gone || files_->notes.region_is_device) return now + kSilence;
  calls_for_mending_ = true;
  return RawTime::min();
}

// The timing thread leaves out its publications while this holds the lock. So the slow work of making files
// is done without it.
bool Publisher::mend(const std::filesystem::path& region) {
  const bool moves = owner_.moves_to(*files_, region);
  std::unique_lock mending(mending_);
  stranded_ = stranded_ || moves;
  if (caught_up_) retired_.clear();
  renew_token();
  const bool is_known_lost = stranded_ || writer_->lost() || files_->notes.lost;
  bool is_set = writer_->entry().terms.is_set();
  heed_late_answer();
  mending.unlock();

  const bool mended = owner_.mend();
  if (region.empty()) return mended;

  const bool lost =
      is_known_lost || !owner_.has(*files_) || files_->claim().page == records::Claim::kCutShort;
  if (lost) {
    MappedFiles next = owner_.draft();
    mending.lock();
    move_to(std::move(next));
    is_set = writer_->entry().terms.is_set();
    mending.unlock();
  }
  install_and_claim(is_set);
  return mended || lost;
}

// A consent is void without its token, which may have been deleted. With no token noted, keep_note() checks
// the file and makes it again.
void Publisher::renew_token() {
  if (!note_.consent.stands()) return;
  note_.token = 0;
  keep_note();
}

// For a running agent whose files are lost. Ends them, and goes on with the same clock in the `next`.
void Publisher::move_to(MappedFiles next) {
  const PageHeader& old = files_->notes.header;
  // Otherwise a marker may have gone to another region or another vmclock, where the old page missed it.
  const bool saw_every_marker = files_->claim().page == old.claim && files_->claim().put_back != old.claim &&
                                next->notes.header.vmclock_file == old.vmclock_file;
  hand_on(files_->page, next->page);
  LostClock remains = writer_->end();
  if (owner_.installed(*files_)) leave_behind(true);
  note_.token = 0;  // It may have gone with them.

  if (has_another_counter(old, next->notes.header)) change_counter(remains, *next);
  if (!saw_every_marker) {
    // Readers of a region that has only been replaced still see its markers.
    if (!stranded_) remains.view.markers.signal = {0};
    lift_to_reference(remains, *next);
  }
  const bool region_kept = saw_every_marker && !stranded_;
  succeed(std::move(next), remains, region_kept);
}

// A handle that has had a time must not be told that there is none. So new files that follow such a clock get
// their names only once they are set.
void Publisher::install_and_claim(bool is_set) {
  if (!owner_.installed(*files_) && (is_set || !had_time_)) owner_.install(*files_);
  if (!owner_.installed(*files_)) return;
  owner_.claim(*files_, is_set);
  has_stragglers_ = old_pages_.are_in_use();
}

void Publisher::succeed(MappedFiles next, const LostClock& remains, bool region_kept) {
  auto new_region = region_kept ? std::nullopt : std::optional{view_of(next->notes.shared, {{0}})};
  if (new_region) add_trail(next->notes.shared, remains.entry.terms, *new_region);
  const std::uint64_t epoch = drawn_epoch(epoch_of(remains.entry), random_word());
  const auto [first, found] = succeeded(remains, epoch, new_region);
  if (unreported_ == Disruption::kNone) unreported_ = found;
  if (first.found_wrong) retracted_in_mending_ = first.found_wrong;
  note_.epoch = epoch_of(remains.entry);
  begin(std::move(next), first);
  handed_over_ = true;
}

void Publisher::begin(MappedFiles next, const Entry& first) {
  Writer::begin(next->page, next->ceiling_file.word, first);
  writer_.emplace(next->notes.shared, faults_);
  if (files_) retired_.push_back(std::move(files_));
  files_ = std::move(next);
  // The host names the epoch of the last report, and no round may have come since the last loss.
  if (caught_up_ || retired_.empty()) note_.former = note_.epoch;
  note_.epoch = epoch_of(first);
  keep_note();
  caught_up_ = stranded_ = wanted_mending_ = false;
}

void Publisher::adopt(const EpochNote& note) {
  note_ = note;
  if (note.token == 0 || note.token != owner_.token()) note_.consent = {.heard = note.consent.heard};
}

void Publisher::keep_note() {
  if (note_.consent.stands() != (note_.token != 0)) note_.token = owner_.keep_token(note_.consent.stands());
  const Entry& entry = writer_->entry();
  note_.boot = owner_.boot();
  note_.ceiling_file = files_->notes.header.ceiling_file;
  note_.epoch = epoch_of(entry);
  note_.generation = entry.terms.generation;
  note_.timescale = entry.terms.next.timescale;
  AgentArea::of(files_->page).note.write(note_);
  CeilingArea::of(files_->ceiling_file).kept.write({note_.generation, saved_state_});
  CeilingArea::of(files_->ceiling_file).note.write(note_);
  if (!entry.terms.markers.signal.present()) return;  // The device may be unplugged.
  const transport::UnplugGuard guard;
  const std::uint64_t scale = files_->notes.header.tick_scale;
  const ClockModel& model = entry.terms.next.model;
  if (confirmed_.latest.lineage == 0) confirmed_ = files_->confirmed().read().value_or(Confirmed{});
  confirmed_.note(entry);
  files_->confirmed().write(confirmed_);
  SavedClock::in(*files_).write({owner_.label(files_->notes.header), note_.generation, scale,
                                 entry.terms.markers, writer_->ceiling(), model.target, model.slew,
                                 note_.epoch, note_.timescale,
                                 entry.bound_checker.question_to_save(entry.terms, scale)});
}

bool Publisher::permit(Consent consent) {
  if (consent == shown_note_.consent) return true;
  const std::unique_lock staying(mending_, std::try_to_lock);
  if (!staying) return false;
  note_.consent = shown_note_.consent = consent;
  keep_note();
  return true;
}

// Brings the timing thread's own members up to date.
void Publisher::catch_up() {
  if (note_.generation != writer_->entry().terms.generation) keep_note();
  const bool lost = stranded_ || writer_->lost();
  if (!lost) ended_.raise_below(writer_->ceiling());
  counter_ = files_->notes.shared.counter;
  current_ = writer_->current();
  next_switch_ = writer_->next_switch();
  disruptions_ = writer_->entry().terms.disruptions;
  area_ = &AgentArea::of(files_->page);
  bell_ = files_->page.bell();
  cycles_ = &files_->ceiling_file.cycles;
  status_ = &files_->host_status();
  vmclock_ = files_->notes.shared.vmclock;
  markers_ = writer_->entry().terms.markers;
  shown_note_ = note_;
  if (const auto wrong = std::exchange(retracted_in_mending_, std::nullopt)) retracted_ = wrong;
  if (const auto wrong = writer_->take_retracted()) retracted_ = wrong;
  calls_for_mending_ |= !std::exchange(wanted_mending_, lost) && lost;
}

Disruption Publisher::check() {
  faults_.checking();
  const std::unique_lock staying(mending_, std::try_to_lock);
  has_checked_ = staying.owns_lock();
  if (!has_checked_) return Disruption::kNone;
  // New files have yet to claim a damaged region, but their terms account for its signal.
  const bool damaged = files_->host_status().signal() != writer_->entry().terms.markers.signal &&
                       files_->claim().page == records::Claim::kCutShort;
  if (damaged || files_->ceiling_file.found_lost == 1 ||
      files_->claim().put_back == files_->notes.header.claim)
    files_->notes.lost = true;
  if (files_->ceiling_file.doubted == 1) {
    files_->ceiling_file.doubted = 0;
    handed_over_ = true;
  }
  const std::uint64_t generation = writer_->entry().terms.generation;
  const Disruption found = writer_->check();
  lapse_was_read_ = found != Disruption::kNone && files_->ceiling_file.lapsed == generation;
  catch_up();
  marker_was_met_ = found == Disruption::kMarker
                        ? MetMarker{files_->ceiling_file.met_marker}.age(markers_, counter_.now())
                        : Nanos{};
  caught_up_ = true;
  if (unreported_ == Disruption::kNone) unreported_ = found;
  has_checked_ = !stranded_ && !writer_->lost();
  return has_checked_ ? std::exchange(unreported_, Disruption::kNone) : Disruption::kNone;
}

bool Publisher::publish(ClockModel model, const SavedState& saved_state) {
  const std::unique_lock staying(mending_, std::try_to_lock);
  // A model that was made before the last new files is of the old ones' epoch.
  if (!staying || !caught_up_ || stranded_) return false;
  saved_state_ = saved_state;
  // A handle that is left on an unset page must have a time as soon as any other has.
  if (note_.epoch == 0 && model.ceiling != Status::kUnsynced)
    ended_.raise_below(Cover::of(time_at(model, model.slew.anchor), 0));
  heed_late_answer();
  // The next agent must know of this time, even if this one dies as it gives it.
  if (!had_time_ && note_.epoch == 0 && model.ceiling != Status::kUnsynced) owner_.name_boot(*files_);
  // Nobody can tell any more what the lost files' readers have seen in the timescale's own epoch.
  if (had_time_ && note_.epoch == 0) model.epoch = drawn_epoch(model.epoch, files_->notes.header.claim);
  const bool taken =
      writer_->publish(model, model.bound.initial == kUnbounded ? RawTime::max() : vouch_for_region());
  const Entry& entry = writer_->entry();
  if (epoch_of(entry) != note_.epoch && note_.epoch != 0) {
    note_ = {.consent{.heard = note_.consent.heard}, .token = note_.token};
  } else if (epoch_of(entry) != note_.epoch) {
    calls_for_mending_ = true;  // The page may be waiting for its name.
  }
  catch_up();
  return taken;
}

}  // namespace cotime::clock
