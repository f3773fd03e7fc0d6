// What a daemon keeps for the next one. It is in three files among the regions, which outlast the daemon and
// wait for no disk. Nothing here throws: without the files, only some events go unlogged.
#pragma once

#include <filesystem>
#include <map>
#include <string>

#include "common/platform/descriptor.h"
#include "storage/events/timescales.h"
#include "storage/events/watch.h"
#include "storage/events/writer.h"

namespace cotime::events {

using Watches = std::map<std::string, Watch>;

class Handover {
 public:
  explicit Handover(const std::filesystem::path& regions)
      : guest_count_{regions / "last-seen"},
        backlog_{regions / "unlogged"},
        timescales_{regions / "last-timescales"} {}

  // Gives `writer` the facts that the disk may not have taken. Returns a watch for each guest that was SYNCED
  // at the last daemon's last poll, and so may have stopped or rebooted since.
  [[nodiscard]] Watches take_over(Writer& writer) const;

  [[nodiscard]] Timescales last_timescales() const;

  // Call it after each poll, before `writer` writes.
  void keep(const Watches& watches, const Writer& writer, const Timescales& timescales = {});

 private:
  struct File {
    // Null if it is missing or damaged. `date` is that of its last change.
    [[nodiscard]] nlohmann::json read(Nanos& date) const;
    platform::Descriptor write(std::string text);

    std::filesystem::path path;
    std::string kept;
  };

  File guest_count_;
  File backlog_;
  File timescales_;
};

}  // namespace cotime::events
