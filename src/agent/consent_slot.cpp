#include "agent/consent_slot.h"

#include <stdexcept>

#include "common/base/errors.h"
#include "common/platform/scheduling.h"

namespace cotime::guest {

void ConsentSlot::give(clock::Consent scope, Nanos patience, const std::atomic<bool>& ending) {
  constexpr Nanos kSlotPollPeriod = std::chrono::milliseconds{2};
  const std::lock_guard turn(giving_);
  if (state_ == State::kEmpty) {
    scope_ = scope;
    state_ = State::kOffered;
    for (Nanos waited{}; state_ != State::kEmpty && waited < patience && !ending; waited += kSlotPollPeriod)
      platform::sleep_for(kSlotPollPeriod);
    if (moves(State::kOffered, State::kEmpty))
      throw BadInput("the agent makes no rounds, so no consent stands");
    if (state_ == State::kEmpty) return;
  }
  throw std::runtime_error(
      "the agent fell silent; a consent may take effect, but run this again once it runs");
}

}  // namespace cotime::guest
