// What passes between the agent's state machine and whoever drives it. Each action is answered by one event:
//
//   Sleep -> Woke      Exchange -> Exchanged      Check -> Checked      Publish or Keep -> Published
//
// A Check that could not look is answered by Published, which leaves the round's samples unused.
#pragma once

#include <variant>

#include "clock/page/clock_model.h"
#include "protocol/ptp/sample.h"
#include "protocol/records/host_info.h"
#include "servo/rounds/burst.h"
#include "servo/rounds/timetable.h"
#include "servo/sync/synchronizer.h"

namespace cotime::rounds {

struct Sleep {
  Nanos time{};
  Booking booking;  // The round is over. Write this into the region before sleeping.
};

struct Woke {
  bool disrupted = false;         // As the page's writer has just found.
  const records::HostInfo& host;  // All zero until a daemon has been seen.
  sync::Assurances assurances;
  PerPath<bool> paths;   // Those that the guest has now, and may use.
  HostTime published{};  // The daemon's latest time, or zero.
  RawTime now{};         // Read after `published`.
  // The driver has found its markers as they were, and has not looked at the page. See
  // AgentMachine::may_skim().
  bool skimmed = false;
};

using Exchange = Attempt;

struct Exchanged {
  const ptp::Sample* sample = nullptr;  // Null if the replies did not come in time.
  Nanos took{};
  Nanos late_residence{};  // Of the replies to an earlier exchange, if any were seen meanwhile.
  bool marked = false;     // The markers have changed since the round began. Only a skimmed round needs this.
};

// Have the page's writer look for a disruption again: any of the round's stamps may be from before one.
struct Check {};

struct Checked {
  bool disrupted = false;
  const clock::ClockModel& current;
  RawTime next_switch{};
};

struct Publish {
  const clock::ClockModel* model;  // Valid until the next Checked.
};

// A spot check has confirmed the page's model, which stays.
struct Keep {};

struct Published {
  HostTime published{};
  RawTime now{};  // Read after `published`.
};

using Action = std::variant<Sleep, Exchange, Check, Publish, Keep>;

}  // namespace cotime::rounds
