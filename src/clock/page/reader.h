// An application's side of the clock: a handle on whichever files are in force. It holds no descriptor.
#pragma once

#include <cotime.h>

#include <cstdint>
#include <filesystem>
#include <span>

#include "clock/page/stamp.h"
#include "clock/page/tracker.h"

namespace cotime::clock {

// A reading, and what lies ahead of it.
struct Outlook {
  cotime_reading reading;
  HostTime synced_until;  // Zero unless the reading is SYNCED.
  bool stands;            // The clock is waiting for the agent, and the counter does not move it.
  Nanos widest{};         // Of a SYNCED reading: what widest_error() allows its bound to be now.
};

class Reader {
 public:
  // Throws std::system_error, with the errors of cotime_open().
  explicit Reader(const std::filesystem::path& page, Nanos patience = kPatienceAtOpening,
                  Role role = Role::kMemberIfAdmitted)
      : tracker_(page, patience, role) {}

  [[nodiscard, gnu::always_inline]] cotime_reading now() noexcept {
    if (Issued given; read_plainly(given)) [[likely]]
      return given.reading;
    return read_otherwise().reading;
  }

  [[nodiscard, gnu::always_inline]] cotime_stamp stamp() noexcept {
    if (Issued given; read_plainly(given)) [[likely]]
      return stamp_of(given);
    return stamp_of(read_otherwise());
  }

  [[nodiscard]] Outlook outlook() noexcept;

  void convert(std::span<const cotime_stamp> stamps, cotime_reading* readings) noexcept;

  // Those that the last read followed.
  [[nodiscard]] const Files& files() const { return tracker_.files(); }
  [[nodiscard]] platform::Counter counter() const { return files().notes.shared.counter; }
  [[nodiscard]] bool is_member() const { return files().notes.shared.member; }

 private:
  template <class Counter>
  [[nodiscard, gnu::always_inline]] bool read_quickly(const Files& files, const Counter& source,
                                                      Issued& given) {
    const auto may_go_on = [this](RawTime now) { return !tracker_.poll_is_due(now); };
    return files.handle.read_quickly(files.page, const_cast<Ceiling&>(files.ceiling_file.word),
                                     const_cast<Latest&>(files.ceiling_file.latest), files.own_host_status(),
                                     files.vmclock, files.notes.lost, files.notes.shared.member, source,
                                     may_go_on, given);
  }

  // Other counters are read out of line, so that their arithmetic costs the plain one no registers.
  [[nodiscard, gnu::always_inline]] bool read_plainly(Issued& given) {
    const Files& mapped = files();
    const platform::PlainCounter plain = mapped.notes.shared.counter.plain();
    return plain.scale != 0 && read_quickly(mapped, plain, given);
  }

  [[nodiscard]] Issued read_otherwise() noexcept;
  void read_carefully(HandleState::Careful& result);

  Tracker tracker_;
};

}  // namespace cotime::clock
