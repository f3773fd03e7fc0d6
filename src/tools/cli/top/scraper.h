// Fetches many hosts' metrics at once, so that no host waits for another.
#pragma once

#include <chrono>
#include <memory>
#include <string>
#include <thread>
#include <vector>

#include "tools/cli/top/fleet.h"

namespace cotime::top {

class Scraper {
 public:
  // Each address is HOST[:PORT], with an IPv6 address in brackets if it has a port. Throws BadInput.
  Scraper(const std::vector<std::string>& addresses, Nanos timeout);
  Scraper(const Scraper&) = delete;
  Scraper& operator=(const Scraper&) = delete;
  ~Scraper();

  // Starts a scrape of each host that has none under way.
  void start();

  // Takes in the replies that have come, and returns whether there were any.
  bool collect();
  void wait_for_all();

  // In the order of the addresses, each as its last scrape found it.
  [[nodiscard]] const std::vector<Host>& hosts() const { return hosts_; }

  struct Shared;

 private:
  std::shared_ptr<Shared> shared_;
  std::vector<Host> hosts_;
  std::vector<bool> under_way_;
  // It only moves bytes. Were it to decode them too, a reply could time out while it waited for its turn.
  std::thread thread_;
};

}  // namespace cotime::top
