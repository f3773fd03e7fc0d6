// Decides which bounds were false, from each change of terms.
//
// A contradiction or an unannounced disruption refutes the bounds since the last exchange that confirmed
// them. But the agent may also drop its evidence with nothing found: under other settings, or with a lost
// region. Those bounds then stay in question, until a later bound excludes the last of them or an exchange
// confirms it.
//
// A marker leaves them in question too, since the reference may have broken before it and no daemon may have
// looked yet. A daemon checks the reference before it answers, so the next exchange settles that.
#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "clock/page/terms.h"

namespace cotime::clock {

// A stretch of the clock whose bounds were later found to be false.
struct Stretch {
  HostTime from{};
  HostTime until{};
};

// The generations whose stamps have lost their bound.
class Retractions {
 public:
  // No earlier call had a later `first`. With no room left, the two oldest runs join up.
  void add(std::uint64_t first, std::uint64_t last);
  [[nodiscard]] bool include(std::uint64_t generation) const;
  // None from this one on is included.
  [[nodiscard]] std::uint64_t end() const { return runs_[0].end; }

 private:
  struct Run {
    std::uint64_t first = 0;
    std::uint64_t end = 0;
  };

  std::array<Run, 16> runs_{};  // The newest first.
};

[[nodiscard]] constexpr bool shows_a_loss(records::Signal signal) {
  return !signal.present() || signal.voided();
}

// What a disruption says of the bounds since the last exchange.
enum class BoundEffect : std::uint8_t {
  kNone,
  kHarmless,    // Readers lost their bound before anything could go wrong.
  kOpen,        // The next exchange will tell.
  kUnknowable,  // A marker or an alarm may have been lost, or nobody knows which came first. Stamps cannot
                // wait.
  kRefuted,
};

[[nodiscard]] BoundEffect effect_of(Disruption cause, records::Signal before, records::Signal now);

// Each page measures the TSC's scale afresh. That is 0 for a counter file.
[[nodiscard]] constexpr RawTime rescaled(RawTime counter, std::uint64_t from, std::uint64_t to) {
  return from == 0 ? counter : raw_time(static_cast<std::int64_t>(Int128{ns(counter)} * to / from));
}

// Bounds that no exchange has confirmed.
struct Question {
  Leg last;                 // After a marker it has no bound, since the counter may rightly have jumped.
  std::uint64_t since = 0;  // The first generation that had them.
  Stretch stretch;
  // If they are a lost page's: its scale for the TSC and this page's.
  bool inherited = false;
  std::uint64_t its_scale = 0;
  std::uint64_t our_scale = 0;
};

class BoundChecker {
 public:
  struct TermsChange {
    const Terms& before;
    const Terms& next;
    Disruption cause = Disruption::kNone;
    bool region_lost = false;  // An alarm then says nothing of the reference.
    std::uint64_t served = 0;  // The host's timescale, if it is known.
  };

  struct Finding {
    std::optional<std::uint64_t> takes_back_from;  // Stamps lose their bound from this generation on.
    std::optional<Stretch> wrong;
  };

  // Call this for every change of terms, in order.
  [[nodiscard]] Finding check(const TermsChange& change);

  // No later finding takes back a generation before this one.
  [[nodiscard]] std::uint64_t first_in_doubt() const {
    return open_ && !question_.inherited ? question_.since : unconfirmed_;
  }

  // The unconfirmed bounds that the next page should check, if the page with these `terms` were lost.
  [[nodiscard]] std::optional<Question> question_to_save(const Terms& terms, std::uint64_t scale) const;
  // Takes over such a question from a lost page. It takes back no stamp and gives no bound.
  void inherit(Question question, std::uint64_t scale, RawTime now);

 private:
  [[nodiscard]] Question unconfirmed() const;
  [[nodiscard]] Finding decide(const TermsChange& change);
  // From a marker on, only the daemon's word on the reference can refute the bounds in question.
  [[nodiscard]] bool awaits_the_daemon() const { return open_ && !question_.last.is_bounded(); }
  void leave_to_the_daemon();
  [[nodiscard]] Finding decide_by_the_daemon(const TermsChange& change);
  // False if `next` excludes the bound in question. It closes the question if it confirms that.
  [[nodiscard]] bool fits(const Leg& next);
  [[nodiscard]] Finding refute();

  // The first generation that no exchange has confirmed, and the time of the exchange that it rests on.
  std::uint64_t unconfirmed_ = 0;
  HostTime unconfirmed_from_{};

  bool open_ = false;
  Question question_;  // While no question is open, this holds the start of the one that a drift would raise.
};

}  // namespace cotime::clock
