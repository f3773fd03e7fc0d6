// The agent's end of a loan (clock/loan.h).
#pragma once

#include <filesystem>
#include <thread>

#include "clock/loan.h"
#include "publish/members.h"

namespace cotime::clock {

// Gives `files` to whoever connects, and the ceiling to members alone. So whoever may reach the page can read
// the clock. It reads nothing from them.
class Lender {
 public:
  // Throws if it cannot listen there.
  Lender(const LentFiles& files, Members members, std::filesystem::path socket);
  Lender(const Lender&) = delete;
  Lender& operator=(const Lender&) = delete;
  ~Lender();

  // True if the socket has been deleted.
  [[nodiscard]] bool lost() const;

 private:
  void serve() const;

  const LentFiles& files_;
  Members members_;
  std::filesystem::path path_;
  platform::Descriptor socket_;
  std::thread thread_;
};

}  // namespace cotime::clock
