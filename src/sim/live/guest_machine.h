// One simulated guest: its counter, its agent and its applications.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "sim/live/scheduling_group.h"
#include "sim/live/setting.h"
#include "sim/live/supervised.h"
#include "sim/live/virtual_counter.h"

namespace cotime::sim {

class GuestMachine {
 public:
  // How many events ask for each state. They may overlap.
  struct Holds {
    int off = 1;  // Until it first boots.
    int agent_killed = 0;
    int agent_hung = 0;
    int paused = 0;
    int frozen = 0;
  };

  GuestMachine(const Setting& setting, std::size_t number);

  void begin(std::uint64_t ticks) { counter_.begin(ticks); }

  // Doing each step for every guest before the next makes many guests stop, or resume, together.
  void begin_to_strike_agent();
  void begin_to_strike_applications();
  void strike_agent();
  void strike_applications();
  void end_pause(const Pause& pause);
  void power_on();  // Makes the files for a boot, if it is to boot. It starts nothing.
  void restore_applications();
  [[nodiscard]] bool awaits_first_read() const;  // It has resumed, and its agent should not run yet.
  void restore_agent();

  // What has been killed with the whole guest may still be in a system call until this returns.
  void await_deaths() { dying_.await(); }

  // Tells its region, which it makes if need be, what the host vouches for. Does nothing while it is off.
  void vouch();

  // Its page, or its own region.
  void lose(const FileLoss& loss);

  // Unless it is held off, the next power_on() and restore_agent() boot it again.
  void power_off();

  // See Throttles. Each +1 is undone by a -1. The built-in readers read on.
  void withhold_cpu(Process process, int change);
  [[nodiscard]] Nanos cpu_time() const { return agent_.cpu_time() + applications_.cpu_time(); }
  void note_half_time() { agent_.note_half_time(); }

  // Returns once it can boot without delay.
  void await_readiness() const;

  void look_for_failures(Nanos now, std::vector<std::string>& failures);

  void terminate_applications();
  [[nodiscard]] bool applications_ended() const;

  // Kills what is left, and adds the readers' logs, the first boot and the agent's usage.
  void shut_down(GuestEvidence& evidence);

  [[nodiscard]] bool agent_running() const { return agent_.running(); }
  [[nodiscard]] int agent_launches() const { return agent_.launches(); }
  [[nodiscard]] bool synced() const;

  Holds holds;

 private:
  [[nodiscard]] std::filesystem::path region_path() const;
  void follow_region();
  [[nodiscard]] Child start_agent();
  void mark();
  void boot();
  void kill_applications();

  const Setting& setting_;
  std::size_t number_;
  GuestSharedState& shared_;
  VirtualCounter counter_;
  std::optional<SchedulingGroup> group_;
  Supervised agent_;
  Child applications_;
  Dying dying_;
  // As a hypervisor does, it keeps each region of this boot mapped. The last is the one in use.
  std::vector<platform::Mapping> regions_;
  int agent_withheld_ = 0;
  int applications_withheld_ = 0;
  bool on_ = false;
  bool booting_ = false;  // Between power_on() and restore_agent().
  bool paused_ = false;
  std::optional<RawTime> frozen_at_;
  std::size_t boots_ = 0;
  std::optional<Nanos> first_boot_;
};

}  // namespace cotime::sim
