// What a run of one guest's reports shows. No I/O and no clock.
#pragma once

#include <nlohmann/json.hpp>
#include <vector>

#include "common/base/path.h"
#include "tools/qualify/line_fit.h"

namespace cotime::qualify {

class GuestWatch {
 public:
  // Each takes the guest as `cotime status --json` describes it. After a pause, add only pairings.
  void add(const nlohmann::json& guest);
  void add_pairing(const nlohmann::json& guest);

  // A program counts as lost if this ever changes.
  void add_identity(const std::string& program, const nlohmann::json& identity);
  // Or if this falls, since each start counts from 0.
  void add_serial(const std::string& program, std::uint64_t serial);

  // The measurements. Whatever could not be seen is left out.
  [[nodiscard]] nlohmann::json results() const;

  // "ran_on", "froze" or "jumped", with its shift; or "unseen".
  [[nodiscard]] nlohmann::json pause_results(Nanos paused) const;

 private:
  nlohmann::json last_ = nlohmann::json::object();
  nlohmann::json longest_ = nlohmann::json::object();  // Of the waits for a CPU, on either side.
  nlohmann::json identities_ = nlohmann::json::object();
  std::uint64_t serial_ = 0;
  std::string lost_;
  double silence_ns_ = 0;
  std::size_t synced_ = 0;
  // Looks that did not find it SYNCED, or found a dropout counted.
  std::size_t lapses_ = 0;
  PerPath<std::vector<std::int64_t>> round_trips_;
  std::vector<std::int64_t> errors_;
  std::vector<Pairing> pairings_;
  std::size_t before_pause_ = 0;
};

}  // namespace cotime::qualify
