// What one responder writes to every region: the host's time, and the alarm that takes it away.
#pragma once

#include "daemon/serve/ports.h"
#include "daemon/serve/responder_group.h"

namespace cotime::host {

class Publisher {
 public:
  Publisher(ResponderGroup& group, const Ports& ports, ReferenceWatch& watch, ResponderBoost& boost)
      : group_(group), ports_(ports), watch_(watch), boost_(boost) {}

  // Does nothing unless this process owes an alarm.
  void raise_alarms(ReferenceStanding::Word standing, const PortTable& port_table);

  // `now` was read before the check that gave `vouched`. False if a trouble has begun since.
  [[nodiscard]] bool publish(HostTime now, ReferenceStanding::Word vouched);

 private:
  ResponderGroup& group_;
  const Ports& ports_;
  ReferenceWatch& watch_;
  ResponderBoost& boost_;
};

}  // namespace cotime::host
