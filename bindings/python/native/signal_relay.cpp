#include "signal_relay.h"

#include <fcntl.h>
#include <sys/single_threaded.h>

#include <optional>

namespace cotime::python {
namespace {

// Gives the descriptor that was set before, or nothing if Python refuses.
std::optional<int> set_wakeup_fd(int descriptor) {
  static PyObject* module = nullptr;
  if (module == nullptr) module = PyImport_ImportModule("_signal");
  const Owned before =
      own(module == nullptr ? nullptr : PyObject_CallMethod(module, "set_wakeup_fd", "i", descriptor));
  if (before) return static_cast<int>(PyLong_AsLong(before.get()));
  PyErr_Clear();
  return std::nullopt;
}

}  // namespace

SignalRelay::SignalRelay() {
  if (__libc_single_threaded != 0 || ::gettid() != ::getpid() ||
      ::pipe2(pipe_.data(), O_NONBLOCK | O_CLOEXEC) != 0)
    return;
  const std::optional<int> replaced = set_wakeup_fd(pipe_[1]);
  relays_ = replaced.has_value();
  replaced_ = replaced.value_or(-1);
  if (relays_) cotime_interrupt_on(pipe_[0]);
}

SignalRelay::~SignalRelay() {
  if (relays_) {
    cotime_interrupt_on(-1);
    if (!set_wakeup_fd(replaced_)) set_wakeup_fd(-1);  // Another thread has closed it.
    std::array<char, 256> numbers{};
    while (replaced_ >= 0) {
      const ssize_t count = ::read(pipe_[0], numbers.data(), numbers.size());
      if (count <= 0 || ::write(replaced_, numbers.data(), static_cast<std::size_t>(count)) < 0) break;
    }
  }
  for (const int end : pipe_) {
    if (end >= 0) ::close(end);
  }
}

}  // namespace cotime::python
