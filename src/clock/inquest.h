// Decides which bounds were false, from each change of terms. Writer and PageModel both go by it.
//
// A contradiction or an unannounced disruption refutes the bounds since the last exchange that confirmed
// them. But the agent may also drop its evidence with nothing found: under other settings, or with a lost
// region. Those bounds then stay in question, until a later bound excludes the last of them or an exchange
// confirms it. So do the last bounds of a page that was lost with no agent.
#pragma once

#include <cstdint>
#include <optional>

#include "clock/terms.h"

namespace cotime::clock {

// A stretch of the clock whose bounds were later found to be false.
struct Stretch {
  HostTime from{};
  HostTime until{};
};

// Whether what refutes `later` also refutes the terms just before it, as no exchange has confirmed those.
[[nodiscard]] bool fall_together(const Terms& earlier, const Terms& later);

[[nodiscard]] constexpr bool shows_a_loss(records::Signal signal) {
  return !signal.present() || signal.voided();
}

class Inquest {
 public:
  struct Change {
    const Terms& before;
    const Terms& next;
    Disruption cause = Disruption::kNone;
    bool region_lost = false;  // An alarm then says nothing of the reference.
  };

  struct Finding {
    std::optional<std::uint64_t> takes_back_from;  // Stamps lose their bound from this generation on.
    std::optional<Stretch> wrong;
  };

  [[nodiscard]] bool is_open() const { return open_; }

  // If so, call open() before hear().
  [[nodiscard]] bool is_called_for(const Change& change) const;

  // `first` are the earliest terms that fall together with `last`, and have this generation.
  void open(const Terms& first, std::uint64_t generation, const Terms& last);

  [[nodiscard]] Finding hear(const Change& change);

  // Carries the question, or else the bound of the `last` terms, from a lost page to the next. Each has its
  // own scale for the counter, or 0 with a counter file. Readers of the lost page may have met any disruption
  // that comes to light later, so that ends such a question with no finding.
  void inherit(const Terms& last, std::uint64_t lost_scale, std::uint64_t new_scale);

 private:
  [[nodiscard]] Finding hear_inherited(const Change& change);
  // False if `next` excludes the bound in question. It closes the question if it confirms that.
  [[nodiscard]] bool fits(const Terms& next);
  [[nodiscard]] RawTime on_models_scale(RawTime counter) const;
  [[nodiscard]] Finding convict();

  ClockModel model_;  // The last that rested on the evidence in question.
  std::uint64_t timescale_ = 0;
  std::uint64_t since_ = 0;
  Stretch stretch_;
  bool open_ = false;

  bool inherited_ = false;
  bool still_shown_ = false;  // By the lost page.
  Markers markers_;           // The lost page's.
  std::uint64_t models_scale_ = 0;
  std::uint64_t pages_scale_ = 0;
};

}  // namespace cotime::clock
