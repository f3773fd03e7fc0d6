// What the responders' watches have found between them, in the daemon and in its standby. Each has its own
// proof, so none waits for another. Any of them may begin a trouble, and only the daemon's end one.
#pragma once

#include <atomic>
#include <cstdint>

#include "protocol/records/host_info.h"

namespace cotime::records {

class ReferenceStanding {
 public:
  // Changes with every trouble, and when the reference is fine again.
  struct Word {
    std::uint32_t troubles = 0;
    std::uint16_t state = 0;  // A ReferenceState.
    // The trouble for which readers must be told, now, that their bounds are void. It is 0 once all of the
    // daemon's guests have been told. A standby that has another list only adds kRaisedByStandby.
    std::uint16_t alarm_owed = 0;

    static constexpr std::uint16_t kRaisedByStandby = 0x100;

    [[nodiscard]] bool owes_alarm(bool as_standby) const {
      return alarm_owed != 0 && (!as_standby || alarm_owed < kRaisedByStandby);
    }
    [[nodiscard]] ReferenceState alarm_for() const {
      return static_cast<ReferenceState>(alarm_owed % kRaisedByStandby);
    }
    [[nodiscard]] bool fine() const { return state == 0; }
    friend bool operator==(const Word&, const Word&) = default;
  };

  [[nodiscard]] Word load() const { return word_.load(); }
  [[nodiscard]] ReferenceState state() const { return ReferenceState{load().state}; }
  [[nodiscard]] std::uint64_t alarms() const { return alarms_; }

  // Until then every responder of that process raises it, in case the first was stopped on the way.
  void alarm_raised(Word seen, bool only_in_part = false) {
    const auto left = static_cast<std::uint16_t>(only_in_part ? seen.alarm_owed | Word::kRaisedByStandby : 0);
    word_.compare_exchange_strong(seen, {seen.troubles, seen.state, left});
  }

  // Ends the trouble that was seen, unless another has come. `seen` then becomes the present word.
  void end_trouble(Word& seen) { word_.compare_exchange_strong(seen, {.troubles = seen.troubles}); }

  // Gives the word that this leaves. Nothing is served in a trouble, so only the first of a run owes an
  // alarm.
  Word begin_trouble(ReferenceState found) {
    const auto state = static_cast<std::uint16_t>(found);
    Word word = load();
    Word next;
    do {
      next = {word.troubles + 1, state, word.fine() ? state : word.alarm_owed};
    } while (!word_.compare_exchange_weak(word, next));
    if (word.fine()) ++alarms_;
    return next;
  }

 private:
  std::atomic<Word> word_;
  std::atomic<std::uint64_t> alarms_ = 0;
};

}  // namespace cotime::records
