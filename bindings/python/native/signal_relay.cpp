#include "signal_relay.h"

#include <fcntl.h>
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

// Stands during a wait.
struct Loan {
  int ours;
  int programs;  // Such as asyncio's, or -1.
};
std::optional<Loan> loan;
int hidden = -1;  // The program's, when a handler was last told of ours in its place.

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

// Makes the pipe the wake-up descriptor, if it can. True if another one was in its place.
bool borrow() {
  const auto before = set_wakeup_fd(signals.writing_end());
  if (!before) return false;
  const bool was_ours = *before == (loan ? loan->ours : signals.writing_end());
  // Ours is there with no loan if a handler has kept it, and the program has put it back since.
  const Loan last = loan.value_or(Loan{-1, hidden});
  if (loan && !was_ours) hidden = last.programs;
  loan = Loan{signals.writing_end(), was_ours ? last.programs : *before};
  return *before != signals.writing_end();
}

// Gives the descriptor that is in place afterwards.
int give_back(Loan ended) {
  auto before = set_wakeup_fd(ended.programs);
  if (!before) before = set_wakeup_fd(ended.programs = -1);  // The program has closed it.
  if (!before || *before == ended.ours) return ended.programs;
  hidden = ended.programs;
  return set_wakeup_fd(*before) ? *before : ended.programs;  // A handler has set another.
}

PyObject* in_forked_child(PyObject* /*self*/, PyObject* /*unused*/) {
  if (const auto ended = std::exchange(loan, std::nullopt)) give_back(*ended);
  signals.leave_to_parent();
  Py_RETURN_NONE;
}

}  // namespace

// Python cannot say whether a handler is due without running it. So they run with the pipe in place, which
// leaves no moment at which a signal would be neither handled nor heard. A handler may displace the pipe, by
// a wait, a fork or a descriptor of its own, and it then begins again.
bool SignalRelay::listen() {
  in_main_thread_ = ::gettid() == ::getpid();
  if (!in_main_thread_ || !signals.ready()) return true;
  borrow();
  while (loan) {
    signals.pass_on(loan->programs);  // From before this wait.
    if (PyErr_CheckSignals() != 0) return false;
    if (!loan && !signals.ready()) break;
    if (borrow()) continue;
    if (loan) cotime_interrupt_on(signals.reading_end());
    break;
  }
  return true;
}

SignalRelay::~SignalRelay() {
  if (!in_main_thread_) return;
  cotime_interrupt_on(-1);
  const auto ended = std::exchange(loan, std::nullopt);
  if (!ended) return;
  // Python takes no call while a handler's exception is set.
  PyObject* type = nullptr;
  PyObject* value = nullptr;
  PyObject* traceback = nullptr;
  PyErr_Fetch(&type, &value, &traceback);
  signals.pass_on(give_back(*ended));
  PyErr_Restore(type, value, traceback);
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
