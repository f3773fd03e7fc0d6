// Whether one responder is to serve. The daemon's always are. The standby's only check the reference, until
// the daemon fails at one of its duties: it is late for a tick, or leaves a guest unanswered. Both processes
// may then serve at once, which is harmless.
#pragma once

#include "daemon/serve/ports.h"
#include "daemon/serve/responder_group.h"

namespace cotime::host {

// The last word of a guest that is paused or dead says nothing of the present.
constexpr Nanos kWordLasts = std::chrono::milliseconds{200};

// Whether the guest's rounds have found no responder for at least `time`.
[[nodiscard]] bool goes_unserved(const transport::GuestRegion& region, HostTime now, Nanos time);

class Duty {
 public:
  Duty(ResponderGroup& group, std::size_t number) : group_(group), number_(static_cast<int>(number)) {}

  // Looks at the notes again. False if a daemon has dismissed this standby, which must then do nothing.
  [[nodiscard]] bool follow(HostTime now, const Ports& ports);
  [[nodiscard]] bool serves() const { return in_charge_ || helps_; }
  // False for a standby that only helps. It leaves the calls, which interrupt controllers, to the daemon.
  [[nodiscard]] bool in_charge() const { return in_charge_; }

  // Call this after each check of the reference. A standby whose own proof is too young could not take over.
  void note_check(bool is_fit);

  // These tell the other process that a tick's work is done. In a trouble there is nothing to publish.
  void note_kept();
  void note_published();

  // When a responder that may not serve looks again.
  [[nodiscard]] HostTime next_poll(HostTime last) const;

 private:
  void ask_guests(HostTime now, const Ports& ports);

  ResponderGroup& group_;
  int number_;
  bool in_charge_ = !group_.is_standby();
  bool helps_ = false;
  HostTime guests_asked_{};
  std::size_t next_guest_ = 0;
};

}  // namespace cotime::host
