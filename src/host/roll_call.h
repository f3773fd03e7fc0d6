// Which guests were SYNCED at the daemon's last look, and when that was. From this the next daemon learns of
// those that stopped or rebooted in between.
//
// It is a file among the regions, since it is dated every second and no disk may be waited for.
#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <string>

#include "host/state_file.h"
#include "monitor/incident_watch.h"

namespace cotime::host {

class RollCall {
 public:
  using Guests = std::map<std::string, monitor::IncidentWatch::LastSynced>;

  explicit RollCall(const std::filesystem::path& regions) : regions_(regions), file_(regions / "last-seen") {}

  // None of these throws: without the file, only those events go unlogged.
  // A daemon of an earlier release keeps no roll call, and leaves the last one as it is. Call this before
  // the file `timescale` is made afresh, as it is by each daemon, which is how such a one shows.
  void clear_if_overtaken();
  [[nodiscard]] Guests recall() const;
  void keep(const Guests& guests, Nanos utc);

 private:
  [[nodiscard]] std::uint64_t last_daemon() const;
  void write(const Guests& guests, Nanos utc, std::uint64_t keeper);

  std::filesystem::path regions_;
  StateFile file_;
};

}  // namespace cotime::host
