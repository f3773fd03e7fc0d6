// What `cotime top` knows of hosts and their guests, whether from their metrics or from a survey.
//
// Every string may have come from another machine, and is kept as it came. Whatever shows one must escape it.
#pragma once

#include <cstdint>
#include <nlohmann/json.hpp>
#include <optional>
#include <string>
#include <vector>

#include "common/base/time.h"

namespace cotime::top {

struct Guest {
  std::string name;
  std::string status = "garbled";  // A word of `cotime status`.
  std::string version;
  std::string cause;  // Of its last dropout.
  Nanos margin{};
  Nanos coasting{};
  Nanos overdue{};
  Nanos unserved{};
  std::optional<std::uint64_t> dropouts;
  bool marked = false;
  bool unvouched = false;
  bool needs_new_epoch = false;
  bool old_page_in_use = false;
  bool served = true;  // As far as is known.

  [[nodiscard]] bool is_synced() const { return status == "SYNCED" && !old_page_in_use; }
  [[nodiscard]] bool is_off() const { return status == "off"; }
};

struct Host {
  std::string name;
  bool awaited = false;  // Its first scrape is under way.
  std::string problem;   // Why nothing is known of it, if so.
  std::string version;
  bool daemon_is_down = false;
  bool standby_serves = false;
  std::string standby;  // Its state, in a word of `cotime status`. Empty if that is not known.
  bool reference_is_broken = false;
  bool may_have_lost_vm = false;
  std::string source_state = "unknown";  // As in the standing.
  std::vector<Guest> guests;
};

// These take few enough words for a narrow column. Each is empty if there is nothing to say.
[[nodiscard]] std::string why(const Host& host, const Guest& guest);
[[nodiscard]] std::string warning_of(const Host& host);

// Takes a survey of this host or of this guest.
[[nodiscard]] Host host_of_survey(const nlohmann::json& survey);

[[nodiscard]] nlohmann::json describe(const std::vector<Host>& hosts);

// A host that did not answer outranks a guest that is not SYNCED.
[[nodiscard]] int exit_code_for(const std::vector<Host>& hosts);

}  // namespace cotime::top
