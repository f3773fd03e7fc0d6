// The agent's end of a loan (clock/loan.h).
#pragma once

#include <filesystem>
#include <thread>

#include "clock/loan.h"

namespace cotime::clock {

// Gives `files` to whoever connects. So whoever may reach the page can read the clock. It reads nothing from
// them.
class Lender {
 public:
  // Throws if it cannot listen there.
  Lender(const MarkerDescriptors& files, std::filesystem::path socket);
  Lender(const Lender&) = delete;
  Lender& operator=(const Lender&) = delete;
  ~Lender();

  // True if the socket has been deleted.
  [[nodiscard]] bool lost() const;

 private:
  void serve() const;

  const MarkerDescriptors& files_;
  std::filesystem::path path_;
  platform::Descriptor socket_;
  std::thread thread_;
};

}  // namespace cotime::clock
