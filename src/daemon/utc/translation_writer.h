// Takes one sample of the system clock after another, and writes each translation to the guests' pages.
//
// There are several in the daemon and in its standby, and they share one model. Each works on its own copy,
// so one whose thread is held up keeps no other waiting, and the translation goes on unbroken.
#pragma once

#include <atomic>
#include <memory>
#include <optional>

#include "common/platform/system_clock.h"
#include "daemon/options.h"
#include "daemon/reference/reference.h"
#include "daemon/serve/port_table.h"
#include "daemon/utc/time_source.h"

namespace cotime::host {

// What the writers of one process have in common.
struct SharedWriterState {
  struct Published {
    std::optional<records::Translation> translation;
    UtcDropouts dropouts;
  };

  // The time daemon's latest answer, with its date on the reference. Empty while it is being written.
  [[nodiscard]] std::optional<SourceAnswer> hear_source(HostTime now);

  Role role;
  double declared_ppm;
  const Reference& reference;
  const platform::SystemClock& clock;
  std::shared_ptr<SourceAnswers> answers;
  std::atomic<std::uint64_t> answer_heard = 0;
  std::atomic<HostTime> heard_at{};
  transport::Checksummed<KernelReport> kernel{};
  Note<Published> published{};  // For the process's other threads.
};

// How a writer begins.
struct WritersStart {
  SystemClockState state;
  std::uint64_t version = 0;   // In the notes, as of that state.
  bool has_inherited = false;  // The counts of an earlier daemon.
  bool goes_on = false;        // From the model itself, which another process was publishing.
};

// One thread at a time may use it.
class TranslationWriter {
 public:
  // `number` is from 0 to kResponders - 1.
  TranslationWriter(SharedWriterState& writer_state, std::size_t number, const WritersStart& start);

  // It does nothing if the last sample is nearer than `apart`.
  void keep(HostTime now, const PortTable& port_table, Nanos apart);
  void break_off(const PortTable& port_table);

 private:
  [[nodiscard]] bool catch_up();
  void adopt(const SystemClockState& state);
  [[nodiscard]] std::optional<SystemClockSample> take_sample() const;
  void hear_source(HostTime now, const PortTable& port_table);
  void complete_translation(const PortTable& port_table);
  void publish(const PortTable& port_table);
  [[nodiscard]] bool show(transport::TranslationPage& page,
                          const transport::Snapshot<records::Translation>& snapshot,
                          const records::Segment& segment) const;

  SharedWriterState& writer_state_;
  const Reference& reference_ = writer_state_.reference;
  DaemonNotes& notes_ = *reference_.news().notes;
  std::size_t number_;      // Among the writers of both processes.
  SystemClockState state_;  // It commits this copy whenever there is something to publish.
  std::uint64_t version_;   // In the notes, from which that copy comes.
  bool has_inherited_;
  // Another writer's last translation, which it may have been kept from showing to every guest.
  std::optional<records::Translation> unfinished_;
  KernelReport kernel_;
  SourceAnswer answer_;
  SourceWord word_;  // For the translation that is being made.
};

}  // namespace cotime::host
