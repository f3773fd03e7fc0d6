// The agent's clock: a Writer, and the files that it writes. Lost files have one rule. The agent ends them,
// and makes new ones in a new epoch, no lower than any ceiling that it can still see.
//
// One thread calls mend(), and another all the rest.
#pragma once

#include <atomic>
#include <cstdint>
#include <filesystem>
#include <mutex>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "clock/page/writer.h"
#include "clock/publish/ended_ceilings.h"
#include "clock/publish/old_pages.h"
#include "clock/publish/page_owner.h"

namespace cotime::clock {

class Publisher {
 public:
  using Area = std::span<std::byte, sizeof(AgentArea::memory)>;

  // Creates the files, or takes over those that an earlier agent left in this boot.
  // Throws if another agent owns them.
  Publisher(const std::filesystem::path& page, const Sources& sources, platform::FaultPoints& faults);

  // These are as Writer's, and as of the last check() or publish().
  [[nodiscard]] Disruption check();
  [[nodiscard]] const ClockModel& current() const { return current_; }
  [[nodiscard]] RawTime next_switch() const { return next_switch_; }
  bool publish(ClockModel model, const SavedState& saved_state = {});  // The ceiling keeps that.
  [[nodiscard]] std::optional<Stretch> take_retracted() { return std::exchange(retracted_, std::nullopt); }
  [[nodiscard]] std::uint32_t disruptions() const { return disruptions_; }
  [[nodiscard]] const platform::Counter& counter() const { return counter_; }

  // False if the last check() met mend() at work, or found the files lost. It then says nothing of a
  // disruption, but a later one does.
  [[nodiscard]] bool has_checked() const { return has_checked_; }

  // Far cheaper than check(), and blind to all but a marker or an alarm since the last one.
  [[nodiscard]] bool has_same_markers() const {
    return Markers{status_->signal(), vmclock_->disruption_marker.load()} == markers_;
  }

  [[nodiscard]] platform::Bell bell() const { return bell_; }  // The page's.

  // True if a member had read beyond the margin before the disruption that check() last found.
  [[nodiscard]] bool lapse_was_read() const { return lapse_was_read_; }
  // How long before that check a member had met the marker that it found, or 0.
  [[nodiscard]] Nanos marker_was_met() const { return marker_was_met_; }

  // Of the epoch in force. Its consent ends with that epoch, unless lost files end it.
  [[nodiscard]] const EpochNote& note() const { return shown_note_; }
  // Replaces that consent. False, with nothing done, if it met mend() at work.
  bool permit(Consent consent);

  // Memory for the agent's own use, which outlasts it as the page does. A new page starts with what is left
  // of it.
  [[nodiscard]] Area agent_area() const { return Area{area_->memory}; }

  // What the guest's cycles say of their sleeps, in the ceiling's file.
  [[nodiscard]] const CycleTable& cycles() const { return *cycles_; }

  // Names this boot of this guest.
  [[nodiscard]] std::uint64_t boot() const { return owner_.boot(); }
  [[nodiscard]] std::uint64_t former_boot() const { return owner_.former_boot(); }

  // Whether the clock had been set before this agent began, and the model that was then left, if any was.
  [[nodiscard]] bool had_earlier_page() const { return had_time_; }
  [[nodiscard]] const ClockModel& inherited() const { return inherited_; }
  // As last published, if the page was found lost and its ceiling was not. Otherwise zeros.
  [[nodiscard]] const SavedState& inherited_state() const { return inherited_state_; }
  // True if there was such a clock, yet neither the region nor the state folder knows of it.
  [[nodiscard]] bool has_lost_its_notes() const { return has_lost_its_notes_; }

  // True once after each new page that goes on from another, and after a member has found its region gone.
  [[nodiscard]] bool take_handover() { return handed_over_.exchange(false); }

  // Whether a handle may still be on lost files, as of the last mend(). For any thread.
  [[nodiscard]] bool has_stragglers() const { return has_stragglers_; }

  // True once, when mend() has work that should not wait.
  [[nodiscard]] bool take_call_for_mending() { return std::exchange(calls_for_mending_, false); }

  // Makes new files if one is lost, or if `region` is another than theirs, and makes the lock and the socket
  // again. `region` is empty while the guest has none. True if it had to do any of that. Throws if it cannot,
  // and may be called again.
  bool mend(const std::filesystem::path& region);
  // For the thread that calls mend().
  [[nodiscard]] RawTime counter_now() const { return files_->notes.shared.counter.now(); }
  [[nodiscard]] const CycleTable& cycles_now() const { return files_->ceiling_file.cycles; }

 private:
  struct Leftovers;

  void read_found_files(Files& files, bool has_region);
  void replace(PageOwner::Found& found);
  [[nodiscard]] Leftovers end_found_files(const PageOwner::Found& found, const Files& next);
  void go_on_from(MappedFiles next, LostClock& remains, const std::optional<Reach>& reach, bool has_region);
  bool recall_earlier_clock(Files& next, bool has_trace, bool is_watched);
  void heed_late_answer();
  bool leave_behind(bool ceiling_is_theirs);
  void start_over(MappedFiles next, std::optional<Reach> reach);
  void lift_to_reference(LostClock& remains, const Files& next) const;
  void change_counter(LostClock& remains, const Files& next);
  [[nodiscard]] RawTime vouch_for_region();
  void renew_token();
  void move_to(MappedFiles next);
  void install_and_claim(bool is_set);
  void succeed(MappedFiles next, const LostClock& remains, bool region_kept);
  void begin(MappedFiles next, const Entry& first);
  void adopt(const EpochNote& note);
  void keep_note();
  void catch_up();

  platform::FaultPoints& faults_;
  PageOwner owner_;
  OldPages old_pages_;
  std::atomic<bool> has_stragglers_{false};
  std::atomic<bool> handed_over_{false};
  std::atomic<bool> had_time_{false};
  bool has_lost_its_notes_ = false;
  bool is_new_container_ = false;  // On another timescale, where it owes the last one nothing.
  ClockModel inherited_;
  SavedState inherited_state_{};

  // The timing thread never waits for this, but leaves out a publication. It guards the members below it.
  std::mutex mending_;
  MappedFiles files_;
  std::vector<MappedFiles>
      retired_;  // The timing thread uses their areas, markers and counters until it has caught up.
  bool caught_up_ = false;  // With the last new files.
  std::optional<Writer> writer_;
  EndedCeilings ended_;
  EpochNote note_;
  SavedState saved_state_{};
  Confirmed confirmed_;
  Disruption unreported_ = Disruption::kNone;
  std::optional<Stretch> retracted_in_mending_;
  bool stranded_ = false;  // The region is another, and there is no page for it yet.
  bool wanted_mending_ = false;
  bool presumes_a_time_ = false;  // Only because the state folder was silent.

  // The timing thread's own.
  platform::Counter counter_{0};
  ClockModel current_;
  RawTime next_switch_{};
  AgentArea* area_ = nullptr;
  platform::Bell bell_;
  const records::HostStatus* status_ = nullptr;
  const records::VmclockPage* vmclock_ = nullptr;
  Markers markers_;
  const CycleTable* cycles_ = nullptr;
  EpochNote shown_note_;
  std::uint32_t disruptions_ = 0;
  std::optional<Stretch> retracted_;
  bool has_checked_ = false;
  bool lapse_was_read_ = false;
  Nanos marker_was_met_{};
  bool calls_for_mending_ = false;
};

}  // namespace cotime::clock
