// The daemon's responders, as its other threads see them. They run from its construction to its destruction.
#pragma once

#include <memory>
#include <thread>
#include <vector>

#include "host/responder.h"

namespace cotime::host {

class Responders {
 public:
  Responders(const Options& options, const Reference& reference, const PortTable& port_table,
             platform::FaultPoints& faults);

  // For the main thread.
  void adopt(const PortTable& port_table);
  void supervise();

  // For any thread.
  [[nodiscard]] std::shared_ptr<const PortTable> port_table() {
    return responders_[0]->port_tables().latest();
  }
  [[nodiscard]] DaemonReport report();
  [[nodiscard]] std::uint64_t heartbeats() const;
  [[nodiscard]] const SystemClockWatch& system_clock() const { return crew_.system_clock; }

 private:
  void place();

  Crew crew_;
  std::vector<std::unique_ptr<Responder>> responders_;
  std::vector<std::jthread> threads_;
};

}  // namespace cotime::host
