#include "signal_relay.h"

#include <fcntl.h>
#include <sys/single_threaded.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <optional>
#include <utility>

namespace cotime::python {
namespace {

// It is never closed: a handler on another thread may be about to write to it, and would hit whichever file
// had the number next.
class Pipe {
 public:
  // Makes a new one if the program has closed ours, as one that turns into a daemon does.
  [[nodiscard]] bool ready() {
    if (is_ours()) return true;
    if (::pipe2(ends_.data(), O_NONBLOCK | O_CLOEXEC) != 0) return false;
    id_ = id_of(ends_[0]);
    return true;
  }

  [[nodiscard]] int reading_end() const { return ends_[0]; }
  [[nodiscard]] int writing_end() const { return ends_[1]; }

  // Empties it, into `descriptor` if that takes the bytes.
  void pass_on(int descriptor) const {
    std::array<char, 256> numbers{};
    for (ssize_t count = 0; (count = ::read(ends_[0], numbers.data(), numbers.size())) > 0;) {
      if (descriptor >= 0 && ::write(descriptor, numbers.data(), static_cast<std::size_t>(count)) < 0)
        descriptor = -1;
    }
  }

  void leave_to_parent() {
    if (is_ours()) std::ranges::for_each(ends_, ::close);
    id_.reset();
  }

 private:
  using Id = std::optional<std::pair<dev_t, ino_t>>;

  static Id id_of(int descriptor) {
    struct stat facts{};
    return ::fstat(descriptor, &facts) == 0 ? Id{{facts.st_dev, facts.st_ino}} : Id{};
  }

  [[nodiscard]] bool is_ours() const { return id_ && id_of(ends_[0]) == id_ && id_of(ends_[1]) == id_; }

  std::array<int, 2> ends_{-1, -1};
  Id id_;
};

Pipe signals;
std::optional<int> replaced;  // During a wait, the program's own descriptor, such as asyncio's, or -1.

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

// Gives the descriptor that is in place afterwards.
int give_back() {
  const int own_one = std::exchange(replaced, std::nullopt).value_or(-1);
  if (set_wakeup_fd(own_one)) return own_one;
  set_wakeup_fd(-1);  // Another thread has closed it.
  return -1;
}

PyObject* in_forked_child(PyObject* /*self*/, PyObject* /*unused*/) {
  if (replaced) give_back();
  signals.leave_to_parent();
  Py_RETURN_NONE;
}

}  // namespace

SignalRelay::SignalRelay() {
  if (__libc_single_threaded != 0 || ::gettid() != ::getpid() || !signals.ready()) return;
  replaced = set_wakeup_fd(signals.writing_end());
  if (!replaced) return;
  relays_ = true;
  signals.pass_on(*replaced);  // From a handler that was held up past the last wait's end.
  cotime_interrupt_on(signals.reading_end());
}

SignalRelay::~SignalRelay() {
  if (!relays_) return;
  cotime_interrupt_on(-1);
  signals.pass_on(give_back());
}

bool end_relays_at_fork() {
  static PyMethodDef definition{"in_forked_child", in_forked_child, METH_NOARGS};
  const Owned os = own(PyImport_ImportModule("os"));
  const Owned call = own(os ? PyObject_GetAttrString(os.get(), "register_at_fork") : nullptr);
  const Owned none = own(call ? PyTuple_New(0) : nullptr);
  const Owned keywords =
      own(none ? Py_BuildValue("{sN}", "after_in_child", PyCFunction_New(&definition, nullptr)) : nullptr);
  return keywords && own(PyObject_Call(call.get(), none.get(), keywords.get()));
}

}  // namespace cotime::python
