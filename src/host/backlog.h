// The incidents that the disk has yet to take. The next daemon logs those that this one could not.
//
// They are in a file among the regions, which outlasts the daemon and waits for no disk.
#pragma once

#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "host/state_file.h"
#include "monitor/incident.h"

namespace cotime::host {

class Backlog {
 public:
  // For each guest, the last word on each incident, oldest first.
  using Guests = std::map<std::string, std::vector<monitor::Incident>>;

  // It begins with what the last daemon left.
  explicit Backlog(const std::filesystem::path& regions);

  [[nodiscard]] const Guests& guests() const { return guests_; }

  void add(const std::string& guest, const std::vector<monitor::Incident>& incidents);

  void forget_if(const auto& is_logged) {
    changed_ |= std::erase_if(guests_, [&](const auto& guest) { return is_logged(guest.first); }) > 0;
  }

  // Brings the file up to date, or tries again at the next call.
  void keep();

 private:
  StateFile file_;
  Guests guests_;
  bool changed_ = false;
};

// Those of `waiting` that would tell the log something new. A later daemon may have ended some of them.
[[nodiscard]] std::vector<monitor::Incident> news_to(const std::vector<monitor::Incident>& logged,
                                                     std::vector<monitor::Incident> waiting);

}  // namespace cotime::host
