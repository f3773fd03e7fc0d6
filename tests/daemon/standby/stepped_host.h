// A daemon, its standby and two guests' regions, in virtual time and in this process's private memory. So a
// fork copies the whole host.
//
// The responders are the product's own. The two main threads read the machine's files, so they have
// stand-ins here, which do to the shared words what ReferenceMonitor and StandbySession do.
#pragma once

#include <list>
#include <memory>
#include <string>
#include <vector>

#include "daemon/serve/responder.h"
#include "daemon/standby/stepped_thread.h"
#include "daemon/standby/virtual_clocks.h"
#include "daemon/standby/witness.h"
#include "support/scratch_folder.h"

namespace cotime::stepped {

struct Settings {
  std::string reference = "raw";
  double steering_limit_ppm = 0;
};

class Host {
 public:
  using Role = host::Role;

  // The daemon begins at once.
  Host(const Settings& settings, const Witness::Complain& complain);

  // Runs for a tick, and then until each guest has been served again.
  void recover();
  void run_for(Nanos time);
  // Likewise, but it ends early, with true, when a thread of that process halts at a place.
  [[nodiscard]] bool step_until(Nanos end, Role role);
  [[nodiscard]] const Thread::Place& place() const { return halted_->thread.place(); }

  // These hold up the thread that has halted, or its whole process.
  void stop_thread(HoldUp kind);
  void stop(Role role, HoldUp kind = HoldUp::kSeenByKernel);
  void go_on(Role role);
  void kill(Role role);

  void start_daemon(const Settings& settings);
  // On the daemon's terms, and with that many of its guests.
  void start_standby(std::size_t guests = 2);
  void warn_guests();   // That takes the host's time away.
  void delete_notes();  // Only the first call does anything.
  // From now on it publishes on time, but misses every request, as if it ran only briefly in each tick.
  void slow_daemon() { daemon_is_slow_ = true; }
  void expect_trouble() const;
  [[nodiscard]] records::DutyReport duty() const {
    return notes_->duty.report([this] { return clocks_.now(); });
  }
  [[nodiscard]] const Settings& settings() const { return settings_; }

  [[nodiscard]] VirtualClocks& clocks() { return clocks_; }
  [[nodiscard]] std::list<Witness>& guests() { return guests_; }
  [[nodiscard]] bool daemon_can_brief() const { return !daemon_->dead && !daemon_->responders.empty(); }

 private:
  struct Task {
    explicit Task(std::function<void()> body) : thread(std::move(body)) {}

    Thread thread;
    Nanos wakes{};
    bool stopped = false;
  };

  struct Process {
    Process(Role role, const Settings& settings, const std::filesystem::path& counter);

    host::Options options;
    host::Reference reference;
    std::unique_ptr<host::ResponderGroup> group;
    std::list<host::Responder> responders;
    std::list<Task> tasks;
    bool dead = false;
  };

  [[nodiscard]] Process& process(Role role) { return *(role == Role::kDaemon ? daemon_ : standby_); }
  [[nodiscard]] Process& begin(Role role);
  [[nodiscard]] std::shared_ptr<const platform::Mapping> share(const std::string& name, std::size_t size);
  [[nodiscard]] std::pair<const Process*, Task*> next_to_wake();
  [[nodiscard]] bool run_until(Nanos end, const Process* stepped);
  void glance();
  void stamp();
  void poll(Process& daemon);
  void start_responders(Process& process, const std::shared_ptr<const host::PortTable>& port_table);

  ScratchFolder folder_;
  Settings settings_;
  Witness::Complain complain_;
  VirtualClocks clocks_;
  std::vector<std::span<std::byte>> shared_;
  std::shared_ptr<host::PortTable> port_table_ = std::make_shared<host::PortTable>();
  std::shared_ptr<const platform::Mapping> room_for_notes_;
  std::shared_ptr<host::DaemonNotes> notes_;
  std::uint64_t timescale_ = 1;
  std::list<Witness> guests_;
  Nanos next_stamp_{};
  bool daemon_is_slow_ = false;
  std::list<Process> processes_;  // With the dead ones, whose threads can never be unwound.
  Process* daemon_ = nullptr;
  Process* standby_ = nullptr;
  Task* halted_ = nullptr;
};

}  // namespace cotime::stepped
