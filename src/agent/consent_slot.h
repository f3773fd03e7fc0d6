// Hands a consent from a command's thread to the timing thread, which never waits for it.
#pragma once

#include <atomic>
#include <cstdint>
#include <mutex>

#include "clock/page/consent.h"
#include "common/base/time.h"

namespace cotime::guest {

class ConsentSlot {
 public:
  // Returns once the consent would outlast this agent. Throws BadInput if it will never take effect, and
  // another error if that is not known. It waits no longer once the agent is `ending`.
  void give(clock::Consent scope, Nanos patience, const std::atomic<bool>& ending);

  // The timing thread calls this to take a waiting consent. If `keep` returns false, the consent is offered
  // again.
  template <class Keep>
  void take(Keep keep) {
    if (state_.load() != State::kOffered || !moves(State::kOffered, State::kTaken)) return;
    state_ = keep(scope_) ? State::kEmpty : State::kOffered;
  }

 private:
  enum class State : std::uint8_t { kEmpty, kOffered, kTaken };

  bool moves(State from, State to) { return state_.compare_exchange_strong(from, to); }

  std::mutex giving_;
  clock::Consent scope_;
  std::atomic<State> state_ = State::kEmpty;
};

}  // namespace cotime::guest
