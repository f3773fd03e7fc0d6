// The standby's end of the briefing.
#pragma once

#include <filesystem>
#include <map>
#include <memory>
#include <optional>

#include "common/platform/file_facts.h"
#include "daemon/serve/port_table.h"
#include "daemon/standby/briefing.h"

namespace cotime::host {

struct BriefedGuest {
  Member member;  // It has no mapping until a session has made one.
  std::shared_ptr<const platform::Descriptor> file;
};

struct Briefing {
  Terms terms;
  std::string reference;
  bool has_own_clocks = true;  // The daemon is in this time namespace.
  std::vector<BriefedGuest> guests;
};

class DaemonLink {
 public:
  explicit DaemonLink(std::filesystem::path regions) : regions_(std::move(regions)) {}

  // Calls the daemon if it has no connection, and takes what has come. Gives the last briefing that this has
  // completed. It does not wait. If it throws, it calls again next time.
  [[nodiscard]] std::optional<Briefing> follow();

  // Forgets the daemon, which then tells everything again.
  void hang_up();

  [[nodiscard]] bool connected() const { return socket_.get() >= 0; }
  [[nodiscard]] int descriptor() const { return socket_.get(); }  // Readable when there is news.

 private:
  void call();
  void admit(ReceivedBriefing joined);
  [[nodiscard]] Briefing completed_by(const BriefingMessage& message) const;

  std::filesystem::path regions_;
  platform::Descriptor socket_;
  std::map<std::uint64_t, BriefedGuest> guests_;  // By this daemon's serials.
  std::uint64_t admissions_ = 0;                  // By any daemon.
  // A file that comes again takes the place of the last daemon's, so that a restart needs no more
  // descriptors.
  std::map<platform::FileId, std::weak_ptr<platform::Descriptor>> files_;
};

}  // namespace cotime::host
