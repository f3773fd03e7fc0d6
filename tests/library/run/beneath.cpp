#include "beneath.h"

#include <dlfcn.h>
#include <sys/timerfd.h>

#include <utility>

#include "common/base/kernel_clocks.h"

namespace beneath {

std::function<void()> after_setting;
std::function<void()> after_reading;
const cotime::Nanos began = cotime::read_clock(CLOCK_MONOTONIC);

namespace {

template <class Result, class... Arguments>
Result pass_on(const char* name, std::function<void()>& event, Arguments... arguments) {
  static const auto next = reinterpret_cast<Result (*)(Arguments...)>(::dlsym(RTLD_NEXT, name));
  const Result result = next(arguments...);
  if (event) std::exchange(event, nullptr)();
  return result;
}

}  // namespace

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): the C library's names are reserved.
extern "C" int timerfd_settime(int timer, int flags, const itimerspec* setting, itimerspec* old) noexcept {
  return pass_on<int>("timerfd_settime", after_setting, timer, flags, setting, old);
}

extern "C" ssize_t read(int file, void* buffer, size_t size) {
  return pass_on<ssize_t>("read", after_reading, file, buffer, size);
}

}  // namespace beneath
