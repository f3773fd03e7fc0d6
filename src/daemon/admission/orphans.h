// Guests that run on after their regions have been deleted or refused, or that never had one. They are no
// longer served, but must not pass for guests that were shut down. Their agents' reports tell the two apart,
// and so do the hook's records of libvirt's VMs, an entry that is still in this folder or an earlier one, and
// a holder.
#pragma once

#include <chrono>
#include <filesystem>
#include <future>
#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "daemon/admission/earlier_folders.h"
#include "daemon/service.h"
#include "protocol/regions/predecessors.h"

namespace cotime::host {

class Orphans {
 public:
  Orphans(std::filesystem::path regions, const std::filesystem::path& state);

  // On the main thread, several times a second.
  void follow(std::vector<GuestView> present, std::set<std::string> refused,
              const std::map<std::string, bool>& stranded);

  // For any thread: those guests, and the orphans that have other names.
  [[nodiscard]] std::vector<GuestView> added_to(std::vector<GuestView> present) const;
  // Also for any thread. True if a region was lost before this daemon's time, and it cannot tell who has
  // that.
  [[nodiscard]] bool may_have_more() const;

 private:
  struct Departed {
    GuestView view;
    std::uint64_t report = 0;  // Its checksum.
    int reports = 0;           // That it has written since it left, up to kReportsOfAnOrphan.
    std::chrono::steady_clock::time_point heard;
    bool unended = false;  // The hook has not seen its VM end, or its entry is still in the folder.
    bool held = false;
    bool stranded = false;                               // It has been held for longer than a visit.
    std::chrono::steady_clock::time_point left = heard;  // Or had its last visitor.

    [[nodiscard]] bool runs_on() const;
    [[nodiscard]] bool has_ended(std::chrono::steady_clock::time_point now) const;
    void follow_reports(std::chrono::steady_clock::time_point now);
  };

  // The steps of follow(), which holds the mutex for them.
  bool follow_search(std::chrono::steady_clock::time_point now);
  bool follow_launches();
  [[nodiscard]] std::set<std::string> find_unended(std::set<std::string> refused,
                                                   const std::set<std::string>& served) const;
  void add_departed(GuestView view, std::chrono::steady_clock::time_point now);
  void update_departed(std::set<std::string> unended, const std::map<std::string, bool>& stranded,
                       std::chrono::steady_clock::time_point now);
  void write_note();

  std::filesystem::path regions_;
  std::future<regions::Strays> search_;
  std::future<Folders> reading_folders_;
  Folders earlier_folders_;
  std::chrono::steady_clock::time_point next_search_;
  regions::Strays strays_{.may_be_more = regions::has_lost_a_vm(regions_)};
  bool doubts_the_record_ = regions::may_have_lost_a_vm(regions_);  // Too little for an alarm.
  std::uint64_t launches_ = 0;                                      // The imprint of their folder.
  std::chrono::steady_clock::time_point next_poll_;
  std::vector<GuestView> present_;
  mutable std::mutex mutex_;
  std::vector<Departed> departed_;
  std::optional<std::set<std::string>> noted_;  // For `cotime status`.
};

}  // namespace cotime::host
