// The agent's side of the clock page. Each round:
//
//   check()  ...exchanges...  check()  next_switch()  publish(model)
//
// One thread makes those calls. Another may call mend().
#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "base/time.h"
#include "clock/lender.h"
#include "clock/mapped_inputs.h"
#include "clock/page.h"
#include "clock/terms.h"
#include "platform/counter.h"
#include "platform/fault_points.h"
#include "platform/mapping.h"

namespace cotime::clock {

// Comes before anything that may keep an agent from starting, such as a region of that same earlier release.
// Throws if another agent owns the page.
void retire_earlier_page(const std::filesystem::path& page);

// What readers find a region by. Naming one allocates and may ask the kernel, which a timing thread must not.
struct RegionName {
  [[nodiscard]] static RegionName of(const platform::Mapping& region);

  std::uint64_t identity = 0;
  PathText path{};
};

class Writer {
 public:
  // Creates the page, or takes over and settles the one that an earlier agent left in this boot.
  // Throws if another agent owns it.
  Writer(const std::filesystem::path& page, const Sources& sources, platform::FaultPoints& faults);

  [[nodiscard]] const platform::Counter& counter() const { return counter_; }

  // Reports each disruption once. Readers distrust the page from the disruption until the first publish()
  // after the check() that reported it, and current() is unbounded from that check() on.
  [[nodiscard]] Disruption check();

  // The model that the next one must continue. After a marker it may stand still.
  [[nodiscard]] const ClockModel& current() const { return current_; }

  // Where the next model may take over.
  [[nodiscard]] RawTime next_switch() const;

  // Requires model.slew.anchor to be the last next_switch(). continued() says what becomes of the model,
  // and current() shows it.
  void publish(const ClockModel& model);

  // The last stretch whose stamps were made unbounded, once.
  [[nodiscard]] std::optional<Stretch> take_retracted() { return std::exchange(retracted_, std::nullopt); }

  // The private region is now this one. Readers follow by themselves. Nothing is published until it has been
  // mapped, which each check() tries.
  void region_replaced(const RegionName& region);

  // Makes the page, its folder and the files beside it again if they were deleted, and takes running readers
  // along. True if it had to. Throws if it cannot, and may be called again.
  bool mend();

  // Memory for the agent's own use, which outlasts it as the page does. It is zeros in a new page.
  [[nodiscard]] std::span<std::byte> agent_area() const { return page_.agent_area; }

  [[nodiscard]] std::uint32_t disruptions() const { return entry_.terms.disruptions; }

 private:
  struct Files {
    MarkerFiles identities;
    PathText vmclock{};
    PathText region{};
  };

  // Maps the wanted files, and keeps them for lending. Returns 0 or an errno.
  [[nodiscard]] int follow_wanted();
  const Snapshot& look();
  // The last snapshot with a fresh counter, which costs no access to the region.
  [[nodiscard]] Snapshot recall() const;
  [[nodiscard]] Verdict verdict_on(const Snapshot& snapshot) const;
  [[nodiscard]] Disruption account_for_disruption();
  [[nodiscard]] Disruption change_files(bool old_files_accounted_for);
  // Publishes what `next` makes of a fresh snapshot, unless that is empty, and keeps at it until the flip
  // follows the snapshot at once.
  template <class Next>
  bool flip(bool settled, bool timed, Next next);
  [[nodiscard]] bool commit(Head head, const Snapshot& snapshot, Nanos allowed);
  void settle();
  void repeat_in_deleted_pages();
  void retract(const Terms& before, Disruption cause);

  platform::FaultPoints& faults_;
  std::filesystem::path path_;
  platform::Descriptor lock_;
  platform::Mapping mapping_;
  Page& page_;
  platform::Mapping twin_;  // The same page, at an address that stays with it when it is deleted.
  // Deleted pages, which are kept current for readers that cannot reach the new one.
  std::vector<platform::Mapping> deleted_;
  MappedInputs inputs_;
  platform::Counter counter_;
  Entry entry_;  // The one in force.
  ClockModel current_;
  Snapshot snapshot_;
  Files wanted_;
  std::optional<Stretch> retracted_;
  Disruption unreported_ = Disruption::kNone;
  // Held while the page is copied. The timing thread never waits for it, but leaves out a publication.
  std::mutex moving_;
  MarkerDescriptors lent_;
  std::unique_ptr<Lender> lender_;
};

}  // namespace cotime::clock
