// The daemon's end of the briefing. It runs on the listeners' thread, and never waits for the standby.
#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <set>

#include "common/platform/listener.h"
#include "daemon/admission/region_folder.h"
#include "daemon/options.h"
#include "daemon/reference/reference.h"
#include "daemon/standby/briefing.h"
#include "monitor/trouble.h"

namespace cotime::host {

class Briefer {
 public:
  Briefer(const Options& options, const Reference& reference, const RegionFolder& folder);

  // The main thread calls this when the guests have changed.
  void follow(const RegionFolder& folder);
  // The main thread calls this after each poll of the reference. It also makes the socket again if that is
  // lost.
  void tick();

 private:
  struct Guest {
    std::string name;
    std::uint64_t id = 0;
    std::uint16_t port = 0;
    std::shared_ptr<const platform::Descriptor> file;
  };
  using Guests = std::map<std::uint64_t, Guest>;  // By serial.

  // What the standby on one connection has been told.
  struct Told {
    platform::Descriptor socket;
    std::set<std::uint64_t> serials;
    std::weak_ptr<const Guests> guests;  // The last set that it has been sent in full.
    Terms terms;
  };

  [[nodiscard]] std::optional<Nanos> take_turn(const platform::Listener& listener);
  [[nodiscard]] bool tell(Told& told, const std::shared_ptr<const Guests>& guests, const Terms& terms) const;

  const Options& options_;
  const Reference& reference_;
  std::mutex mutex_;  // For the next two.
  std::shared_ptr<const Guests> guests_;
  Terms terms_;
  std::optional<Told> standby_;  // The standby that connected last.
  monitor::Trouble refusal_;
  std::optional<platform::Listener> listener_;
};

}  // namespace cotime::host
