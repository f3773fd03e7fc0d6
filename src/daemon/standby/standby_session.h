// The standby's work on one set of the daemon's terms: responders of its own, and a watch on the machine.
#pragma once

#include <memory>
#include <set>
#include <vector>

#include "common/platform/machine_watch.h"
#include "daemon/serve/responders.h"
#include "daemon/standby/daemon_link.h"
#include "monitor/trouble.h"

namespace cotime::host {

class StandbySession {
 public:
  // `priority` is the highest that the responders may take.
  StandbySession(Options options, int priority, const Briefing& briefing, platform::FaultPoints& faults,
                 const std::shared_ptr<SourceAnswers>& answers);

  [[nodiscard]] bool has_terms_of(const Briefing& briefing) const {
    return briefing.terms.word == reference_.news().terms;
  }
  void adopt(std::vector<BriefedGuest> guests);

  // True once a daemon has begun to serve on other terms, or with other notes.
  [[nodiscard]] bool is_over() const;

  // Makes those checks of the daemon's main thread that keep bounds true. It leaves every decision to the
  // daemon.
  void poll();
  [[nodiscard]] Responders& responders() { return *responders_; }

 private:
  [[nodiscard]] PortTable port_table();
  [[nodiscard]] bool map_regions();
  [[nodiscard]] bool has_lost_its_ring() const;
  void follow_folder();
  void poll_machine();
  void answer_inquiries() const;

  Options options_;
  platform::FaultPoints& faults_;
  Reference reference_;
  // The notes are not mapped through the lock's descriptor, since a mapping would keep the lock. A dead
  // process's mappings last for as long as a program such as ps is looking at them.
  platform::Descriptor notes_file_;
  platform::Descriptor lock_;
  platform::MachineWatch machine_;
  std::uint32_t troubles_seen_ = 0;  // Before the last poll of the machine.
  records::ReferenceState logged_ = records::ReferenceState::kFine;
  std::uint64_t lost_pages_ = 0;
  std::shared_ptr<const platform::Mapping> ring_;
  std::vector<BriefedGuest> guests_;
  std::set<std::uint64_t> removed_;  // The serials of those whose regions have left the folder.
  monitor::Trouble mapping_trouble_;
  std::optional<Responders> responders_;
};

}  // namespace cotime::host
