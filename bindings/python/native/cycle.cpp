// cotime.Cycle: a periodic schedule.
#include "objects.h"

namespace cotime::python {
namespace {

struct OpenCycle {
  Handle clock;
  std::shared_ptr<cotime_cycle> cycle;  // Shared, so that close() cannot pull it from under a wait.
  cotime_wait limits{};
};
using Cycle = Holder<OpenCycle>;

PyTypeObject* cycle_type = nullptr;

template <int (*kWait)(cotime_cycle*, cotime_tick*)>
PyObject* wait(PyObject* self, PyObject* /*unused*/) {
  const OpenCycle open = Cycle::of(self);
  if (!open.cycle) return PyErr_Format(PyExc_ValueError, "the cycle is closed");
  cotime_tick tick{};
  int result = unlocked(open.clock, [&](cotime_clock* /*clock*/) { return kWait(open.cycle.get(), &tick); });
  // Getting the interpreter back can take milliseconds, so the verdict is that of a reading after it. The
  // first step only notes the tick's disruptions and epoch.
  if (result == COTIME_ON_TIME || result == COTIME_LATE) {
    cotime_wait verdict = open.limits;
    verdict.deadline_ns = tick.deadline_ns;
    cotime_wait_step(open.clock.get(), &verdict, &tick.woke);
    for (result = COTIME_WAITING; result == COTIME_WAITING;) {
      tick.woke = cotime_now(open.clock.get());
      result = cotime_wait_step(open.clock.get(), &verdict, &tick.woke);
    }
  }
  return result >= 0 || result == -EINTR ? tick_of(result, tick) : raise(result);
}

PyObject* done(PyObject* self, PyObject* /*unused*/) {
  cotime_cycle_done(Cycle::of(self).cycle.get());
  Py_RETURN_NONE;
}

// Threads that still wait must not be left behind a tick that nobody can give back.
PyObject* close(PyObject* self, PyObject* arguments) {
  cotime_cycle_done(Cycle::of(self).cycle.get());
  return Cycle::close(self, arguments);
}

}  // namespace

PyObject* define_cycle() {
  static auto methods = std::to_array<PyMethodDef>({
      {"wait", wait<cotime_cycle_wait>, METH_NOARGS, "wait() -> Tick; other threads run meanwhile"},
      {"back_up", wait<cotime_cycle_back_up>, METH_NOARGS, "back_up() -> Tick; the same for a second thread"},
      {"done", done, METH_NOARGS, "Gives back the tick that this thread holds, if any."},
      {"close", close, METH_NOARGS, "Waits that are under way go on."},
      {"__enter__", Cycle::enter, METH_NOARGS},
      {"__exit__", close, METH_VARARGS},
      {},
  });
  return define_made_by_clock<Cycle>("cotime._native.Cycle", methods.data(), cycle_type);
}

PyObject* cycle(PyObject* clock, PyObject* arguments, PyObject* keywords) {
  std::int64_t period_ns = 0;
  std::int64_t phase_ns = 0;
  cotime_wait limits{};
  if (!parse(arguments, keywords, "llll:cycle",
             std::array{"period_ns", "phase_ns", "tolerance_ns", "max_error_ns"}, &period_ns, &phase_ns,
             &limits.tolerance_ns, &limits.max_error_ns) ||
      open_handle(clock) == nullptr)
    return nullptr;
  cotime_cycle* opened = nullptr;
  const int result = cotime_cycle_open(open_handle(clock), period_ns, phase_ns, limits.tolerance_ns,
                                       limits.max_error_ns, &opened);
  if (result < 0) return raise(result);
  OpenCycle open{Holder<Handle>::of(clock), {opened, cotime_cycle_close}, limits};
  PyObject* const self = Cycle::create(cycle_type);
  if (self != nullptr) Cycle::of(self) = std::move(open);
  return self;
}

}  // namespace cotime::python
