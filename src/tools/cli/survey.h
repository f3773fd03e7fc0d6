// Gathers the facts about a host or a guest, as JSON. Whatever is broken is a fact too, not an error.
#pragma once

#include <filesystem>
#include <nlohmann/json.hpp>

#include "monitor/heartbeat.h"
#include "tools/cli/command.h"

namespace cotime::cli {

// From the regions alone, so it needs neither the daemon nor the agents.
[[nodiscard]] nlohmann::json survey_host(const std::filesystem::path& regions,
                                         monitor::Heartbeats& heartbeats);

// From the clock page and the agent's control socket.
[[nodiscard]] nlohmann::json survey_guest(const std::filesystem::path& clock);

// Of either kind of survey. An agent of 0.7.0 does not tell the standby from the daemon.
[[nodiscard]] inline bool is_served_by_standby(const nlohmann::json& survey) {
  return survey.value("served_by", nlohmann::json()) == "standby";
}

// The host or guest that a command's --regions and --clock name. With neither, it is the guest if
// $COTIME_CLOCK is set, and else whichever this machine is. A machine that is both is taken for the host,
// whose guests include its own agent. Standard error then says, once, how to ask about the other side.
class Subject {
 public:
  void declare(Command& command) { command.regions(regions_).clock(clock_); }

  void prefer_guest() { prefers_guest_ = true; }

  [[nodiscard]] bool is_host(const Command& command) const;
  [[nodiscard]] const std::filesystem::path& regions() const { return regions_; }
  [[nodiscard]] const std::filesystem::path& clock() const { return clock_; }

  [[nodiscard]] nlohmann::json survey(const Command& command);

 private:
  std::filesystem::path regions_;
  std::filesystem::path clock_;
  monitor::Heartbeats heartbeats_;
  bool prefers_guest_ = false;
  mutable bool has_named_other_side_ = false;
};

}  // namespace cotime::cli
