// cotime.Cycle: a periodic schedule.
#include "objects.h"
#include "signal_relay.h"

#include <utility>

namespace cotime::python {
namespace {

struct OpenCycle {
  Handle clock;
  std::shared_ptr<cotime_cycle> cycle;  // Shared, so that close() cannot pull it from under a wait.
  // Outlasts close(), so that the threads which still wait are not left behind a tick that is held.
  std::weak_ptr<cotime_cycle> awaited = cycle;
  unsigned long waiter = 0;  // The last thread that waited.
  bool shared = false;       // More than one has.

  void note_waiter() {
    const unsigned long last = std::exchange(waiter, PyThread_get_thread_ident());
    shared = shared || (last != 0 && last != waiter);
  }
  void give_back() const { cotime_cycle_done(awaited.lock().get()); }
};
using Cycle = Holder<OpenCycle>;

PyTypeObject* cycle_type = nullptr;

cotime_cycle* open_cycle(PyObject* self) {
  cotime_cycle* const open = Cycle::of(self).cycle.get();
  if (open == nullptr) PyErr_SetString(PyExc_ValueError, "the cycle is closed");
  return open;
}

template <bool kBackup>
PyObject* wait(PyObject* self, PyObject* /*unused*/) {
  Cycle::of(self).note_waiter();
  const OpenCycle open = Cycle::of(self);
  open.give_back();
  if (open_cycle(self) == nullptr) return nullptr;
  Verdict verdict = Verdict::for_tick();
  if (!verdict.ready()) return nullptr;
  cotime_tick tick{};
  cotime_cycle_turn turn{.backup = kBackup ? 1U : 0U};
  const auto waited = waiting(open.clock, !open.shared && !kBackup,
                              [&] { return cotime_cycle_step(open.cycle.get(), &turn, &tick); });
  if (!waited) return nullptr;
  int result = *waited;
  // As in wait_until, the verdict is that of a reading after the interpreter is back and has run its
  // handlers.
  if (result == COTIME_ON_TIME || result == COTIME_LATE) {
    if (!verdict.ready()) {
      open.give_back();
      return nullptr;
    }
    result = cotime_cycle_recheck(open.cycle.get(), &tick);
  }
  return result >= 0 || result == -EINTR ? verdict.tick(result, tick) : raise(result);
}

PyObject* recheck(PyObject* self, PyObject* arguments) {
  int outcome = 0;
  cotime_tick tick{};
  cotime_reading& woke = tick.woke;
  if (PyArg_ParseTuple(arguments, "(ilk(lliIk)):recheck", &outcome, &tick.deadline_ns, &tick.missed,
                       &woke.time_ns, &woke.error_ns, &woke.status, &woke.disruptions, &woke.epoch) == 0)
    return nullptr;
  Verdict verdict = Verdict::for_tick();
  if (!verdict.ready() || open_cycle(self) == nullptr) return nullptr;
  return verdict.tick(cotime_cycle_recheck(open_cycle(self), &tick), tick);
}

PyObject* descriptor(PyObject* self, PyObject* /*unused*/) {
  if (open_cycle(self) == nullptr) return nullptr;
  const int result = cotime_cycle_fd(open_cycle(self));
  return result < 0 ? raise(result) : PyLong_FromLong(result);
}

PyObject* now(PyObject* self, PyObject* /*unused*/) {
  cotime_cycle* const open = open_cycle(self);
  return open != nullptr ? to_python(cotime_cycle_now(open)) : nullptr;
}

PyObject* trusted_until(PyObject* self, PyObject* /*unused*/) {
  cotime_cycle* const open = open_cycle(self);
  return open != nullptr ? PyLong_FromLong(cotime_cycle_trusted_until(open)) : nullptr;
}

PyObject* done(PyObject* self, PyObject* /*unused*/) {
  Cycle::of(self).give_back();
  Py_RETURN_NONE;
}

PyObject* close(PyObject* self, PyObject* /*arguments*/) {
  OpenCycle& open = Cycle::of(self);
  open.give_back();
  open.cycle.reset();
  open.clock.reset();
  Py_RETURN_NONE;
}

// `first` names the argument that gives the period or the rate.
PyObject* make_cycle(decltype(cotime_cycle_open_on)& opener, const char* format, const char* first,
                     PyObject* clock, PyObject* arguments, PyObject* keywords) {
  std::int64_t period_or_rate = 0;
  std::int64_t phase_ns = 0;
  std::int64_t tolerance_ns = 0;
  std::int64_t max_error_ns = 0;
  int timescale = COTIME_REFERENCE;
  if (!parse(arguments, keywords, format,
             std::array{first, "phase_ns", "tolerance_ns", "max_error_ns", "timescale"}, &period_or_rate,
             &phase_ns, &tolerance_ns, &max_error_ns, &timescale) ||
      open_handle(clock) == nullptr)
    return nullptr;
  cotime_cycle* opened = nullptr;
  const int result =
      opener(open_handle(clock), timescale, period_or_rate, phase_ns, tolerance_ns, max_error_ns, &opened);
  if (result < 0) return raise(result);
  OpenCycle open{Holder<Handle>::of(clock), {opened, cotime_cycle_close}};
  PyObject* const self = Cycle::create(cycle_type);
  if (self != nullptr) Cycle::of(self) = std::move(open);
  return self;
}

}  // namespace

PyObject* define_cycle() {
  static auto methods = std::to_array<PyMethodDef>({
      {"wait", wait<false>, METH_NOARGS, "wait() -> Tick; other threads run meanwhile"},
      {"back_up", wait<true>, METH_NOARGS, "back_up() -> Tick; the same for a second thread"},
      {"recheck", recheck, METH_VARARGS,
       "recheck(tick) -> Tick; judges the tick that this thread holds again"},
      {"fileno", descriptor, METH_NOARGS, "fileno() -> int; readable when wait() is due"},
      {"now", now, METH_NOARGS, "now() -> Reading; on the cycle's timescale"},
      {"trusted_until", trusted_until, METH_NOARGS, "trusted_until() -> int; 0 if it is not trusted"},
      {"done", done, METH_NOARGS, "Gives back the tick that this thread holds, if any."},
      {"close", close, METH_NOARGS, "Waits that are under way go on."},
      {"__enter__", Cycle::enter, METH_NOARGS},
      {"__exit__", close, METH_VARARGS},
      {},
  });
  return define_made_by_clock<Cycle>("cotime._native.Cycle", methods.data(), cycle_type);
}

PyObject* cycle(PyObject* clock, PyObject* arguments, PyObject* keywords) {
  return make_cycle(cotime_cycle_open_on, "llll|i:cycle", "period_ns", clock, arguments, keywords);
}

PyObject* cycle_hz(PyObject* clock, PyObject* arguments, PyObject* keywords) {
  return make_cycle(cotime_cycle_open_hz, "llll|i:cycle_hz", "hz", clock, arguments, keywords);
}

}  // namespace cotime::python
