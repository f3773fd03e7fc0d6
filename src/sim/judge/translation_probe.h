// Translates a reader's readings, at once and again later, as an application that converts in batches would.
#pragma once

#include <cotime.h>

#include <deque>
#include <functional>
#include <optional>

#include "library/api/translator.h"
#include "sim/judge/translation_log.h"

namespace cotime::sim {

class TranslationProbe {
 public:
  struct Subject {
    HostTime start;              // The scenario's second 0.
    std::function<Nanos()> now;  // The truth, since then.
    std::function<int(clock::Scale, const cotime_reading&, cotime_reading&)> translate;  // As cotime_to_utc.
  };

  TranslationProbe(const Scenario& scenario, Subject subject, TranslationLog& log);

  // Does nothing unless the scenario has a system clock.
  void translate(HostTime before, const cotime_reading& reading, HostTime after);

 private:
  struct Kept {
    Span bracket;
    cotime_reading reading;
  };

  bool judge(const Kept& kept);

  std::optional<HostSystemClock> truth_;
  Subject subject_;
  TranslationLog& log_;
  std::deque<Kept> kept_;
};

}  // namespace cotime::sim
