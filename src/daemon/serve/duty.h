// Whether one responder is to serve. The daemon's always are. The standby's only check the reference, until
// the daemon is late. Both processes may then serve at once, which is harmless.
#pragma once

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
  [[nodiscard]] bool follow();
  [[nodiscard]] bool serves() const { return serves_; }

  // These tell the other process that a tick's work is done. In a trouble there is nothing to publish.
  void note_kept();
  void note_published();

  // When a responder that may not serve looks again.
  [[nodiscard]] HostTime next_poll(HostTime last) const;

 private:
  ResponderGroup& group_;
  int number_;
  bool serves_ = !group_.is_standby();
};

}  // namespace cotime::host
