// What a daemon shares with its standby, and leaves for the next one so that a restart forgets no evidence.
//
// Either can be killed at any moment, so each note is written before whatever rests on it is published.
// No guest maps the file.
#pragma once

#include <array>
#include <atomic>
#include <filesystem>
#include <memory>
#include <optional>

#include "common/platform/descriptor.h"
#include "daemon/reference/reference_rate.h"
#include "daemon/reference/shared_state.h"
#include "daemon/serve/cadence.h"
#include "daemon/utc/system_clock_model.h"
#include "daemon/utc/utc_dropouts.h"
#include "protocol/records/duty.h"
#include "protocol/records/translation.h"
#include "protocol/transport/checksummed.h"
#include "servo/sync/offset.h"

namespace cotime::host {

// One value in the notes. Any thread may write it, with no wait and no system call. A write that is cut off
// spoils only its own copy.
template <class T>
class Note {
 public:
  void write(const T& value) { write(take_turn(), value); }

  // Numbers a write in advance. If a writer takes its turn before it measures, an old measurement cannot
  // replace a newer one.
  [[nodiscard]] std::uint64_t take_turn() { return ++turns_; }
  void write(std::uint64_t turn, const T& value) { copies_[turn % copies_.size()].write({turn, value}); }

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
  std::array<transport::Checksummed<Numbered>, 16> copies_;  // More than the two processes have responders.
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

// All that one sample of the system clock leaves for the next, whichever process takes that.
struct SystemClockState {
  std::uint64_t terms = 0;   // As records::Duty has them.
  std::uint64_t origin = 0;  // Drawn by the daemon that began this model.
  SystemClockModel model{std::nullopt};
  UtcDropoutCounter counter;
  HostTime sampled{};
  HostTime boot{};                  // When the host booted, by the reference at the last sample.
  bool has_unknown_keeper = false;  // A program that cannot be asked has kept the system clock.
  records::Translation published;
};

struct DaemonNotes {
  records::Duty duty;
  Note<ReferenceEvidence> reference;
  Note<RateEvidence> rate;
  SharedState<SystemClockState, 2 * kResponders> system_clock;
  Note<records::SourceProgram> time_daemon;
};

// Raise the first part with any change to the notes or the briefing that keeps the notes' size. A daemon and
// a standby work together only if they agree on this.
constexpr std::uint64_t kNotesLayout = (std::uint64_t{3} << 32) + sizeof(DaemonNotes);

// Opens the notes for the daemon. Notes from another boot are replaced with blank ones. If the folder has no
// room, the notes exist only in memory.
[[nodiscard]] std::shared_ptr<DaemonNotes> open_notes(const std::filesystem::path& folder,
                                                      std::uint64_t boot);

// Maps the notes for the standby, which has opened the file. Throws unless the daemon serves on those terms.
[[nodiscard]] std::shared_ptr<DaemonNotes> join_notes(const platform::Descriptor& file,
                                                      const std::filesystem::path& folder,
                                                      std::uint64_t terms);

}  // namespace cotime::host
