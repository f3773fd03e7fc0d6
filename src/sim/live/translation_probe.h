// Translates a reader's readings, at once and again later, as an application that converts in batches would.
#pragma once

#include <cotime.h>

#include <deque>
#include <optional>

#include "sim/injector/board.h"
#include "sim/judge/translation_log.h"

namespace cotime::sim {

class TranslationProbe {
 public:
  TranslationProbe(const Scenario& scenario, const Board& board, cotime_clock* clock, TranslationLog& log);

  // Does nothing unless the scenario has a system clock.
  void translate(HostTime before, const cotime_reading& reading, HostTime after);

 private:
  struct Kept {
    Span bracket;
    cotime_reading reading;
  };

  bool judge(const Kept& kept);

  std::optional<HostSystemClock> truth_;
  const Board& board_;
  cotime_clock* clock_;
  TranslationLog& log_;
  std::deque<Kept> kept_;
};

}  // namespace cotime::sim
