// Guests that run on after their regions have been deleted or refused, or that never had one. They are no
// longer served, but must not pass for guests that were shut down. Their agents' reports tell the two apart,
// and so do the hook's records of libvirt's VMs, an entry that is still in the folder, and a holder.
#pragma once

#include <chrono>
#include <filesystem>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "host/service.h"

namespace cotime::host {

class Orphans {
 public:
  explicit Orphans(std::filesystem::path regions) : regions_(std::move(regions)) {}

  // On the main thread, several times a second.
  void follow(std::vector<GuestView> present, std::set<std::string> refused,
              const std::set<std::string>& stranded);

  // For any thread: those guests, and the orphans that have other names.
  [[nodiscard]] std::vector<GuestView> added_to(std::vector<GuestView> present) const;

 private:
  struct Departed {
    GuestView view;
    std::uint64_t report = 0;  // Its checksum.
    int reports = 0;           // That it has written since it left, up to kReportsOfAnOrphan.
    std::chrono::steady_clock::time_point heard;
    bool unended = false;  // The hook has not seen its VM end, or its entry is still in the folder.
    bool held = false;
    bool stranded = false;  // It has been held for longer than a visit.
    std::chrono::steady_clock::time_point left = heard;

    [[nodiscard]] bool runs_on() const;
  };

  std::filesystem::path regions_;
  std::chrono::steady_clock::time_point next_look_;
  std::vector<GuestView> present_;
  mutable std::mutex mutex_;
  std::vector<Departed> departed_;
  std::optional<std::set<std::string>> noted_;  // For `cotime status`.
};

}  // namespace cotime::host
