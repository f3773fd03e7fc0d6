#include "daemon/utc/step_watch.h"

#include <poll.h>

#include <array>

#include "common/platform/placement.h"
#include "common/platform/scheduling.h"

namespace cotime::host {

StepWatch::StepWatch(std::function<void()> on_step)
    : on_step_(std::move(on_step)), thread_([this](const std::stop_token& stop) { run(stop); }) {}

void StepWatch::run(const std::stop_token& stop) {
  if (platform::own_priority() > 0) platform::take_priority(0);  // That was the startup boost's.
  platform::ask_for_short_slice();
  const std::stop_callback wake{stop, [this] { stopped_.ring(); }};
  std::array<pollfd, 2> news{{{system_clock_.alarm(), POLLIN, 0}, {stopped_.descriptor(), POLLIN, 0}}};
  while (!stop.stop_requested()) {
    if (::poll(news.data(), news.size(), -1) > 0 && system_clock_.was_set()) on_step_();
  }
}

}  // namespace cotime::host
