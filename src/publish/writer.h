// The agent's side of the clock page: it publishes models in order. Each round:
//
//   check()  ...exchanges...  check()  next_switch()  publish(model)
//
// One thread makes those calls. Another calls mend().
#pragma once

#include <cstdint>
#include <filesystem>
#include <mutex>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "clock/inquest.h"
#include "platform/fault_points.h"
#include "publish/allowance.h"
#include "publish/ended_pages.h"
#include "publish/page_owner.h"

namespace cotime::clock {

class Writer {
 public:
  // Creates the page, or takes over the one that an earlier agent left in this boot.
  // Throws if another agent owns it.
  Writer(const std::filesystem::path& page, const Sources& sources, platform::FaultPoints& faults);

  [[nodiscard]] const platform::Counter& counter() const { return counter_; }

  // Reports each disruption once. Readers distrust the page from the disruption until the first publish()
  // after the check() that reported it, and current() is unbounded from that check() on.
  [[nodiscard]] Disruption check();

  // False if the last check() met mend() at work. It then says nothing of a disruption, but a later one does.
  [[nodiscard]] bool has_looked() const { return has_looked_; }

  // The model that the next one must continue. After a marker it may stand still.
  [[nodiscard]] const ClockModel& current() const { return current_; }

  // Where the next model may take over: at the counter's value in the last check()'s look. An earlier one may
  // lie before the host's time that current() was lifted to, and a later one beyond an unreported marker.
  [[nodiscard]] RawTime next_switch() const;

  // Requires model.slew.anchor to lie from next_switch() to now. continued() says what becomes of the model,
  // and current() shows it.
  void publish(const ClockModel& model);

  // The last stretch that was found wrong, once. Its stamps are unbounded.
  [[nodiscard]] std::optional<Stretch> take_retracted() { return std::exchange(retracted_, std::nullopt); }

  // Memory for the agent's own use, which outlasts it as the page does. A new page starts with what is left
  // of it.
  [[nodiscard]] std::span<std::byte> agent_area() const { return agent_area_; }

  // More of it, beside the copy of the last entry. It outlasts a page that is lost with no agent, but is
  // blank after a handover, or once an agent of an earlier release has run.
  [[nodiscard]] std::span<std::byte> copys_area() const { return copys_area_; }

  // Names this boot of this guest.
  [[nodiscard]] std::uint64_t boot() const { return owner_.boot(); }

  // Whether this boot has had another page. Ask before the threads start.
  [[nodiscard]] bool had_earlier_page() const {
    return pair_->page.header.epoch_offset != 0 || entry_.terms.is_set();
  }

  [[nodiscard]] std::uint32_t disruptions() const { return disruptions_; }

  // True once after each new page.
  [[nodiscard]] bool take_handover() { return handed_over_.exchange(false); }

  // True once, when mend() has work that should not wait.
  [[nodiscard]] bool take_call_for_mending() { return std::exchange(calls_for_mending_, false); }

  // If the page is lost, or `region` is another file than the page's, hands over to a new page in a new
  // epoch. Also makes the files beside the page again. `region` is empty while the guest has none. True if it
  // had to do any of that. Throws if it cannot, and may be called again.
  bool mend(const std::filesystem::path& region);

  // With the operator's consent: the next model begins an epoch, in which any handle that stands ahead of the
  // clock goes back to it.
  void release_handles() { release_asked_ = true; }

  // The page's latest. This and release_handles() are for the thread that publishes.
  [[nodiscard]] Consent consent() const { return consent_; }

 private:
  const View& look();
  // The last view with a fresh counter, which costs no access to the region.
  [[nodiscard]] View recall() const;
  [[nodiscard]] Verdict verdict_on(const View& view) const;
  [[nodiscard]] Disruption account_for_disruption();
  // Publishes what `next` makes of a fresh view, unless that is empty, and keeps at it until the flip
  // follows the view at once.
  template <class Next>
  bool flip(bool settled, bool timed, Next next, Allowance allowed = Allowance{});
  [[nodiscard]] bool commit(Head head, const View& view, Nanos allowed);
  void end_older_copy();
  void settle();
  void update_copy();
  void resume_inquest();
  void note_retraction(Disruption cause);
  std::optional<Stretch> retract(std::uint64_t generation, const Inquest::Change& change);
  [[nodiscard]] bool has_lost_region() const;
  void hand_over(bool to_another_region);
  [[nodiscard]] Verdict despite_cut(const View& last, const records::Dated& date) const;
  [[nodiscard]] std::optional<Terms> started_without_evidence(const View& view) const;
  [[nodiscard]] std::optional<Terms> above_lost_clock(const std::optional<Terms>& terms,
                                                      const View& view) const;
  void end_predecessor();
  void catch_up();

  platform::FaultPoints& faults_;
  PageOwner owner_;
  std::atomic<bool> handed_over_{false};

  // The timing thread never waits for this, but leaves out a publication. It guards the members below it.
  std::mutex mending_;
  MappedPair pair_;
  EndedPages ended_;
  Head head_;                   // The page's may be lost with its file.
  Entry entry_;                 // The one in force,
  Terms before_;                // and the one before it.
  std::vector<Entry> history_;  // As the page's entries, which a cut would take.
  Consent consent_;             // Likewise.
  // While the entry in force is left unsettled: what it has yet to pass. See settle().
  std::optional<HostTime> owed_;
  Terms before_cut_;  // The last that a disruption ended while the region had a signal.
  View view_;
  Inquest inquest_;
  Disruption unreported_ = Disruption::kNone;
  std::optional<Stretch> retracted_in_mending_;
  bool may_publish_ = true;  // False from the loss of the region, or a handover, until the next check().
  bool region_lost_ = false;
  bool wanted_mending_ = false;

  // The timing thread's own.
  platform::Counter counter_{0};
  ClockModel current_;
  RawTime checked_at_{};
  std::span<std::byte> agent_area_;
  std::span<std::byte> copys_area_;
  std::uint32_t disruptions_ = 0;
  std::optional<Stretch> retracted_;
  bool has_looked_ = false;
  bool calls_for_mending_ = false;
  bool release_asked_ = false;
};

}  // namespace cotime::clock
