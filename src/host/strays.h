// Guests that run on after their regions have been deleted. They are no longer served, but must not pass for
// guests that were shut down. Their agents' reports tell the two apart.
#pragma once

#include <chrono>
#include <mutex>
#include <vector>

#include "host/service.h"

namespace cotime::host {

class Strays {
 public:
  // On the main thread, several times a second.
  void follow(std::vector<GuestView> present);

  // For any thread: those guests, and the strays that have other names.
  [[nodiscard]] std::vector<GuestView> added_to(std::vector<GuestView> present) const;

 private:
  struct Departed {
    GuestView view;
    std::uint64_t report = 0;  // Its checksum.
    int reports = 0;           // That it has written since it left, up to kReportsOfAStray.
    std::chrono::steady_clock::time_point heard;
  };

  std::vector<GuestView> present_;
  mutable std::mutex mutex_;
  std::vector<Departed> departed_;
};

}  // namespace cotime::host
