// The agent's end of a loan (clock/page/loan.h).
#pragma once

#include <filesystem>
#include <vector>

#include "clock/page/loan.h"
#include "clock/page/trail.h"
#include "clock/publish/members.h"
#include "common/platform/listener.h"

namespace cotime::clock {

// Gives `files` to whoever connects, and the ceiling to members alone. So whoever may reach the page can read
// the clock. The others are granted a trail. It reads nothing from them.
class Lender {
 public:
  // Throws if it cannot listen there.
  Lender(const LentFiles& files, Members members, const Trails& trails, const std::filesystem::path& socket);

  [[nodiscard]] bool lost() const { return !listener_.in_place(); }

 private:
  void take_a_turn(const platform::Listener& listener);
  void serve(platform::Caller caller);

  const LentFiles& files_;
  Members members_;
  const Trails& trails_;
  std::vector<platform::Caller> waiting_;  // Those who have yet to receive their loan.
  platform::Listener listener_;
};

}  // namespace cotime::clock
