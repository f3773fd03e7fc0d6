// The estimators that were tried. Each gets the same brackets, and the same proof confines its answer.
#pragma once

#include <functional>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "sync/offset.h"

namespace cotime::sync::experiment {

class Candidate {
 public:
  Candidate() = default;
  Candidate(const Candidate&) = delete;
  Candidate(Candidate&&) = delete;
  Candidate& operator=(const Candidate&) = delete;
  Candidate& operator=(Candidate&&) = delete;
  virtual ~Candidate() = default;

  // Takes one round, which is not empty.
  virtual StateEstimate update(std::span<const Bracket> round, const Proved& proved) = 0;
};

struct Entry {
  std::string name;
  std::function<std::unique_ptr<Candidate>()> make;
};

[[nodiscard]] std::vector<Entry> candidates();

}  // namespace cotime::sync::experiment
