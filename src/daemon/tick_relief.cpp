#include "daemon/tick_relief.h"

#include <spdlog/spdlog.h>

#include <utility>

namespace cotime::host {

TickRelief::TickRelief(Nanos period, std::function<void()> tick, Nanos patience)
    : tick_(std::move(tick)),
      thread_([this, period, patience](const std::stop_token& stop) { run(stop, period, patience); }) {}

void TickRelief::cover(const std::function<void()>& work) {
  const auto take_back = [](std::unique_lock<std::mutex>* turn) { turn->lock(); };
  main_threads_turn_.unlock();
  const std::unique_ptr<std::unique_lock<std::mutex>, decltype(take_back)> lent{&main_threads_turn_};
  work();
}

// It never waits for the turn, so the main thread wakes nobody when it gives that up.
void TickRelief::run(const std::stop_token& stop, Nanos period, Nanos patience) try {
  std::mutex mutex;
  std::condition_variable_any stopped;
  for (std::unique_lock lock{mutex};
       !stopped.wait_for(lock, stop, period, [&stop] { return stop.stop_requested(); });) {
    const std::unique_lock turn{turn_, std::try_to_lock};
    if (!turn) continue;
    if (const Nanos late = Steady::now() - ticked_; late > period && late < patience) tick_();
  }
} catch (const std::exception& error) {
  spdlog::error("ticks now wait for the folder of regions: {}", error.what());
}

}  // namespace cotime::host
