// What happens to each of one guest's messages. The injector and the virtual-time simulator both ask here.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "sim/scenario/active_events.h"
#include "sim/scenario/random.h"
#include "sim/scenario/scenario.h"

namespace cotime::sim {

struct DrawnStall {
  Process scope = Process::kGuest;
  Nanos length{};
  double place = 0;  // From 0 up to 1: picks the point at which to freeze.

  // In a stream, how many stamps pass that point before it freezes. These digits are too fine to pick a
  // point.
  [[nodiscard]] int spared_stamps() const { return static_cast<int>(place * 1e6) % 3; }
};

struct Fate {
  bool lost = false;
  bool duplicated = false;
  bool reordered = false;
};

// Does not allocate once constructed. `now` counts from second 0. For one thread.
class FaultDraws {
 public:
  // Each fault drawn adds one to `hits`, which has an entry for each event. The scenario and `hits` must
  // outlive this. Give each process, and each launch of it, another `stream`.
  FaultDraws(const Scenario& scenario, std::size_t guest, std::uint64_t stream,
             std::span<std::uint64_t> hits);

  // Ask once for each message.
  [[nodiscard]] Nanos delay(Nanos now, Direction direction, Where where, Path path) {
    refresh(now);
    return delays_.empty() ? Nanos{} : draw_delay(now, direction, where, path);
  }
  [[nodiscard]] Fate fate(Nanos now) {
    refresh(now);
    return messages_.empty() ? Fate{} : draw_fate();
  }

  // Ask each once for each exchange. The first draws the scopes "guest" and "agent".
  [[nodiscard]] std::optional<DrawnStall> stall_in_guest(Nanos now);
  [[nodiscard]] std::optional<DrawnStall> stall_in_host(Nanos now);

  // How long all the neighbours together should make a ring message wait.
  [[nodiscard]] Nanos ring_backlog(Nanos now);

 private:
  template <class Kind>
  struct Active {
    Kind fault;
    Span span;
    std::uint64_t* hits;
  };

  void refresh(Nanos now) {
    if (!unchanged_.contains(now)) rebuild(now);
  }
  void rebuild(Nanos now);
  Nanos draw_delay(Nanos now, Direction direction, Where where, Path path);
  Fate draw_fate();
  std::optional<DrawnStall> stall(Nanos now, bool in_host);

  const Scenario* scenario_;
  ActiveEvents events_;
  std::span<std::uint64_t> hits_;
  Random random_;
  Span unchanged_;  // No event starts or ends inside it.
  std::vector<Active<Stall>> stalls_;
  std::vector<Active<Delay>> delays_;
  std::vector<Active<Messages>> messages_;
  std::vector<Active<Neighbours>> neighbours_;
};

}  // namespace cotime::sim
