// What a daemon leaves among the regions for the next one, so that a restart forgets no evidence.
//
// A daemon can be killed at any moment, so each note is written before whatever rests on it is published.
// No guest maps the file.
#pragma once

#include <array>
#include <atomic>
#include <filesystem>
#include <memory>
#include <optional>

#include "host/reference_rate.h"
#include "host/utc_dropouts.h"
#include "platform/system_clock.h"
#include "records/translation.h"
#include "sync/offset.h"
#include "transport/checksummed.h"

namespace cotime::host {

// Any thread may write it, with no wait and no system call. A write that is cut off spoils only itself.
template <class T>
class Note {
 public:
  void write(const T& value) {
    const std::uint64_t turn = ++turns_;
    copies_[turn % copies_.size()].write({turn, value});
  }

  [[nodiscard]] std::optional<T> read() const {
    Numbered newest;
    for (const auto& each : copies_) {
      if (const auto copy = each.read(); copy && copy->turn > newest.turn) newest = *copy;
    }
    return newest.turn == 0 ? std::nullopt : std::optional{newest.value};
  }

 private:
  struct Numbered {
    std::uint64_t turn = 0;
    T value{};
  };

  std::atomic<std::uint64_t> turns_;
  std::array<transport::Checksummed<Numbered>, 8> copies_;  // More than there are responders.
};

// What had been proved of a steered reference, against the host's counter.
struct ReferenceEvidence {
  std::uint64_t timescale = 0;
  HostTime checked{};
  std::uint64_t tick_scale = 0;  // Each daemon would measure a slightly different one.
  std::int64_t origin = 0;       // Of the offsets.
  sync::Proved proved;
  double steering_limit_ppm = 0;
};

struct RateEvidence {
  std::uint64_t timescale = 0;
  ReferenceRate rate;
};

struct SystemClockEvidence {
  records::Translation translation;
  UtcDropouts dropouts;
  platform::SystemClock::Setting setting;
};

struct DaemonNotes {
  std::uint64_t key;  // Of this layout, on this boot.
  Note<ReferenceEvidence> reference;
  Note<RateEvidence> rate;
  Note<SystemClockEvidence> system_clock;
  Note<records::SourceProgram> time_daemon;
};

// Blank ones take the place of any that are stale or from another boot. If the folder has no room, they are
// only in memory.
[[nodiscard]] std::shared_ptr<DaemonNotes> open_notes(const std::filesystem::path& folder, std::uint64_t boot,
                                                      bool stale);

}  // namespace cotime::host
