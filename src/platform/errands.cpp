#include "platform/errands.h"

#include <future>
#include <system_error>
#include <thread>

#include "platform/own_descriptors.h"

namespace cotime::platform {
namespace {

std::future<void> start(const Errand& errand) try {
  std::packaged_task<void()> task(errand);
  std::future<void> end = task.get_future();
  std::thread([task = std::move(task)]() mutable {
    give_up_descriptors();
    task();
  }).detach();
  return end;
} catch (const std::system_error&) {
  return {};
}

}  // namespace

std::vector<bool> run_errands(const std::vector<Errand>& errands, Nanos patience) {
  constexpr int kSteps = 100;  // A freeze of any length counts as one.
  std::vector<std::future<void>> ends;
  ends.reserve(errands.size());
  for (const Errand& errand : errands) ends.push_back(start(errand));
  std::vector<bool> ended;
  int step = 0;
  for (std::future<void>& end : ends) {
    const auto ends_within = [&end](Nanos time) { return end.wait_for(time) == std::future_status::ready; };
    while (end.valid() && step < kSteps && !ends_within(patience / kSteps)) ++step;
    ended.push_back(end.valid() && ends_within({}));
    if (ended.back()) end.get();
  }
  return ended;
}

}  // namespace cotime::platform
