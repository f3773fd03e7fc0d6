// Descriptors of the marker files, for applications whose sandbox or container hides them. A device policy is
// checked when a device is opened, so a descriptor that the agent opened gets through where no node would.
#pragma once

#include <array>
#include <filesystem>
#include <thread>

#include "base/time.h"
#include "platform/mapping.h"

namespace cotime::clock {

// The socket beside the page.
constexpr const char* kLenderSuffix = ".markers";

// Read-only, of the vmclock page and the region. They reach a file that has been deleted, as no path does.
using MarkerDescriptors = std::array<platform::Descriptor, 2>;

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

struct Loan {
  int failure = 0;  // EMFILE if this process is out of descriptors, or another errno if no agent answered.
  MarkerDescriptors files;  // None if the agent has refused for now.
};

// Waits for the agent's answer for at most `patience`. It does not allocate.
[[nodiscard]] Loan borrow(const char* socket, Nanos patience) noexcept;

}  // namespace cotime::clock
