// Which guests were SYNCED at the daemon's last look, and when that was. From this the next daemon learns of
// those that stopped or rebooted in between.
//
// It is a file among the regions, since it is dated every second and no disk may be waited for.
#pragma once

#include <filesystem>
#include <map>
#include <string>

#include "host/kept_text.h"
#include "monitor/incident_watch.h"

namespace cotime::host {

class RollCall {
 public:
  using Guests = std::map<std::string, monitor::IncidentWatch::LastSynced>;

  explicit RollCall(const std::filesystem::path& regions) : file_(regions / "last-seen") {}

  // Neither throws: without the file, only those events go unlogged.
  [[nodiscard]] Guests recall() const;
  void keep(const Guests& guests, Nanos utc);

 private:
  KeptText file_;
};

}  // namespace cotime::host
