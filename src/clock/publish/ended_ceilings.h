// A handle that cannot follow to new files sees no marker, and so cannot trust the counter. It stands at its
// ended ceiling, which the agent therefore keeps raising.
#pragma once

#include <list>

#include "clock/page/page.h"
#include "common/platform/mapping.h"

namespace cotime::clock {

class EndedCeilings {
 public:
  // Adds an ended ceiling's file, unless that is not whole.
  void add(const platform::Descriptor& file) try {
    if (ended_.emplace_front(file).lost) ended_.pop_front();
    // A handle that can never follow is most likely on the first.
    if (ended_.size() > kMost) ended_.erase(std::next(ended_.begin(), kMost / 2));
  } catch (const std::runtime_error&) {
    return;
  }

  // Raises each ended ceiling to just below `ceiling`, so that no reading on the files in force is lower.
  void raise_below(Cover ceiling) const {
    const HostTime time = ceiling.foot() - kQuantum;
    for (const Ended& each : ended_) {
      auto& word = each.mapping.as<Ceiling>();
      if (const Cover last{load(word)}; last.present() && last.ended() && last.foot() < time)
        store(word, Cover::of(time, last.word).word | Cover::kEnded);
    }
  }

 private:
  static constexpr std::size_t kMost = 16;

  struct Ended {
    explicit Ended(const platform::Descriptor& file)
        : mapping(file, {}, platform::Access::kWrite, sizeof(CeilingFile)) {
      if (!platform::guard_against_loss(&mapping.as<Ceiling>(), mapping.size(), lost)) lost = true;
    }
    Ended(const Ended&) = delete;
    Ended& operator=(const Ended&) = delete;
    ~Ended() { platform::stop_guarding(&mapping.as<Ceiling>()); }

    platform::Mapping mapping;
    std::atomic<bool> lost{false};
  };

  std::list<Ended> ended_;  // The newest first.
};

}  // namespace cotime::clock
