// cotime.Cycle: a periodic schedule.
#include "objects.h"
#include "signal_relay.h"

namespace cotime::python {
namespace {

struct OpenCycle {
  Handle clock;
  std::shared_ptr<cotime_cycle> cycle;  // Shared, so that close() cannot pull it from under a wait.
  cotime_wait limits{};
  // Outlasts close(), so that the threads which still wait are not left behind a tick that is held.
  std::weak_ptr<cotime_cycle> awaited = cycle;

  void give_back() const { cotime_cycle_done(awaited.lock().get()); }
};
using Cycle = Holder<OpenCycle>;

PyTypeObject* cycle_type = nullptr;

template <int (*kWait)(cotime_cycle*, cotime_tick*)>
PyObject* wait(PyObject* self, PyObject* /*unused*/) {
  const OpenCycle open = Cycle::of(self);
  open.give_back();
  if (!open.cycle) return PyErr_Format(PyExc_ValueError, "the cycle is closed");
  Verdict verdict = Verdict::for_tick();
  if (!verdict.ready()) return nullptr;
  cotime_tick tick{};
  const auto waited =
      waiting(open.clock, [&](cotime_clock* /*clock*/) { return kWait(open.cycle.get(), &tick); });
  if (!waited) return nullptr;
  int result = *waited;
  // As in wait_until, the verdict is that of a reading after the interpreter is back and has run its
  // handlers. The first step only notes the tick's disruptions and epoch.
  if (result == COTIME_ON_TIME || result == COTIME_LATE) {
    if (!verdict.ready()) {
      open.give_back();
      return nullptr;
    }
    cotime_wait last_look = open.limits;
    last_look.deadline_ns = tick.deadline_ns;
    cotime_wait_step(open.clock.get(), &last_look, &tick.woke);
    for (result = COTIME_WAITING; result == COTIME_WAITING;) {
      tick.woke = cotime_now(open.clock.get());
      result = cotime_wait_step(open.clock.get(), &last_look, &tick.woke);
    }
  }
  return result >= 0 || result == -EINTR ? verdict.tick(result, tick) : raise(result);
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
