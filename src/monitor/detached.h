// Disk work on a thread that nobody joins, so that a disk which hangs holds up neither its caller nor a stop.
#pragma once

#include <chrono>
#include <future>
#include <system_error>
#include <thread>
#include <type_traits>

#include "platform/own_descriptors.h"

namespace cotime::monitor {

// `work` must own all that it uses, and no descriptor can pass in or out. The result is not valid() if no
// thread can be had now.
template <class Work>
[[nodiscard]] std::future<std::invoke_result_t<Work>> run_detached(Work work) {
  std::packaged_task<std::invoke_result_t<Work>()> task(std::move(work));
  auto result = task.get_future();
  try {
    std::thread([task = std::move(task)]() mutable {
      platform::give_up_descriptors();
      task();
    }).detach();
  } catch (const std::system_error&) {
    return {};
  }
  return result;
}

template <class T>
[[nodiscard]] bool is_ready(const std::future<T>& result) {
  return result.valid() && result.wait_for(std::chrono::seconds{0}) == std::future_status::ready;
}

}  // namespace cotime::monitor
