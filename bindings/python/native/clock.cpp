// cotime.Clock: opening, single readings and waits.
#include "objects.h"
#include "signal_relay.h"

namespace cotime::python {
namespace {

using Clock = Holder<Handle>;

int open(PyObject* self, PyObject* arguments, PyObject* keywords) {
  PyObject* given = Py_None;
  int observer = 0;
  if (!parse(arguments, keywords, "|O$p:Clock", std::array{"path", "observer"}, &given, &observer)) return -1;
  const Owned path = own(given == Py_None ? Py_NewRef(given) : PyOS_FSPath(given));
  PyObject* bytes = nullptr;
  if (!path || (given != Py_None && PyUnicode_FSConverter(path.get(), static_cast<void*>(&bytes)) == 0))
    return -1;
  const Owned encoded = own(bytes);
  cotime_clock* handle = nullptr;
  const auto opener = observer != 0 ? cotime_open_observer : cotime_open;
  if (const int result = opener(encoded ? PyBytes_AsString(bytes) : nullptr, &handle); result < 0) {
    raise(result, path.get());
    return -1;
  }
  Clock::of(self).reset(handle, cotime_close);
  return 0;
}

PyObject* now(PyObject* self, PyObject* /*unused*/) {
  cotime_clock* const clock = open_handle(self);
  return clock != nullptr ? to_python(cotime_now(clock)) : nullptr;
}

PyObject* is_member(PyObject* self, PyObject* /*unused*/) {
  cotime_clock* const clock = open_handle(self);
  return clock != nullptr ? PyBool_FromLong(cotime_is_member(clock)) : nullptr;
}

PyObject* synced_until(PyObject* self, PyObject* /*unused*/) {
  cotime_clock* const clock = open_handle(self);
  return clock != nullptr ? PyLong_FromLong(cotime_synced_until(clock)) : nullptr;
}

PyObject* wait_until(PyObject* self, PyObject* arguments, PyObject* keywords) {
  cotime_wait wait{};
  if (!parse(arguments, keywords, "lll:wait_until", std::array{"deadline_ns", "tolerance_ns", "max_error_ns"},
             &wait.deadline_ns, &wait.tolerance_ns, &wait.max_error_ns) ||
      open_handle(self) == nullptr)
    return nullptr;
  if (wait.tolerance_ns < 0 || wait.max_error_ns < 0) return raise(-EINVAL);

  const Handle clock = Clock::of(self);
  Verdict verdict = Verdict::for_wake();
  if (!verdict.ready()) return nullptr;
  cotime_reading reading{};
  const auto step = [&] {
    reading = cotime_now(clock.get());
    return cotime_wait_step(clock.get(), &wait, &reading);
  };
  int result = COTIME_WAITING;
  while (result == COTIME_WAITING) {
    const auto waited = waiting(clock, true, step);
    if (!waited) return nullptr;
    result = *waited;
    if (result != COTIME_ON_TIME && result != COTIME_LATE) break;
    // Getting the interpreter back can take milliseconds, and so can the handler of a signal that came too
    // late to end the wait. So the verdict is that of a reading after both.
    if (!verdict.ready()) return nullptr;
    result = step();
  }
  return result >= 0 || result == -EINTR ? verdict.wake(result, reading) : raise(result);
}

template <int (*kCall)(cotime_clock*, const cotime_reading*, cotime_reading*)>
PyObject* translate(PyObject* self, PyObject* arguments, PyObject* keywords) {
  cotime_reading reading{};
  if (!parse(arguments, keywords, "(lliIk)", std::array{"reading"}, &reading.time_ns, &reading.error_ns,
             &reading.status, &reading.disruptions, &reading.epoch) ||
      open_handle(self) == nullptr)
    return nullptr;
  const int result = kCall(open_handle(self), &reading, &reading);
  return result < 0 ? raise(result) : to_python(reading);
}

template <int (*kCall)(cotime_clock*, std::int64_t, cotime_reading*)>
PyObject* translate_back(PyObject* self, PyObject* arguments, PyObject* keywords) {
  std::int64_t time = 0;
  if (!parse(arguments, keywords, "l", std::array{"time_ns"}, &time) || open_handle(self) == nullptr)
    return nullptr;
  cotime_reading reading{};
  const int result = kCall(open_handle(self), time, &reading);
  return result < 0 ? raise(result) : to_python(reading);
}

PyObject* host_standing(PyObject* self, PyObject* /*unused*/) {
  cotime_clock* const clock = open_handle(self);
  if (clock == nullptr) return nullptr;
  cotime_standing standing{};
  const int result = cotime_host_standing(clock, &standing);
  return result < 0 ? raise(result) : to_python(standing);
}

PyObject* host_quality(PyObject* self, PyObject* arguments, PyObject* keywords) {
  std::int64_t own_error = 0;
  std::int64_t limit = 0;
  if (!parse(arguments, keywords, "ll", std::array{"own_error_ns", "limit_ns"}, &own_error, &limit) ||
      open_handle(self) == nullptr)
    return nullptr;
  cotime_quality quality{};
  const int result = cotime_host_quality(open_handle(self), own_error, limit, &quality);
  return result < 0 ? raise(result) : to_python(quality);
}

}  // namespace

PyObject* define_clock() {
  constexpr int kNamed = METH_VARARGS | METH_KEYWORDS;
  static auto methods = std::to_array<PyMethodDef>({
      {"close", Clock::close, METH_NOARGS, "Calls that are under way, and open cycles and watches, go on."},
      {"__enter__", Clock::enter, METH_NOARGS},
      {"__exit__", Clock::close, METH_VARARGS},
      {"now", now, METH_NOARGS, "now() -> Reading"},
      {"is_member", is_member, METH_NOARGS, "is_member() -> bool; False for an observer"},
      {"synced_until", synced_until, METH_NOARGS, "synced_until() -> int; 0 if the clock is not SYNCED"},
      {"wait_until", method(wait_until), kNamed,
       "wait_until(deadline_ns, tolerance_ns, max_error_ns) -> Wake; other threads run meanwhile"},
      {"cycle", method(cycle), kNamed,
       "cycle(period_ns, phase_ns, tolerance_ns, max_error_ns, timescale=Timescale.REFERENCE) -> Cycle"},
      {"cycle_hz", method(cycle_hz), kNamed,
       "cycle_hz(hz, phase_ns, tolerance_ns, max_error_ns, timescale=Timescale.REFERENCE) -> Cycle"},
      {"watch", method(watch), kNamed, "watch(notice_ns, interval_ns) -> Watch"},
      {"bridge", method(bridge), kNamed, "bridge(kernel_clock, limit_ppm=0) -> Bridge"},
      {"stamp", stamp, METH_NOARGS, "stamp() -> Stamp"},
      {"convert", method(convert), kNamed, "convert(stamps) -> list[Reading]"},
      {"to_utc", method(translate<cotime_to_utc>), kNamed, "to_utc(reading) -> Reading"},
      {"to_tai", method(translate<cotime_to_tai>), kNamed, "to_tai(reading) -> Reading"},
      {"from_utc", method(translate_back<cotime_from_utc>), kNamed, "from_utc(time_ns) -> Reading"},
      {"from_tai", method(translate_back<cotime_from_tai>), kNamed, "from_tai(time_ns) -> Reading"},
      {"host_standing", host_standing, METH_NOARGS, "host_standing() -> Standing"},
      {"host_quality", method(host_quality), kNamed,
       "host_quality(own_error_ns, limit_ns) -> Quality; none of it is proved"},
      {"stamp_into", stamp_into, METH_VARARGS, "stamp_into(stamps, index)"},
      {"convert_into", convert_into, METH_VARARGS, "convert_into(stamps, readings) -> count"},
      {"to_utc_into", to_utc_into, METH_VARARGS, "to_utc_into(readings, results) -> count"},
      {"to_tai_into", to_tai_into, METH_VARARGS, "to_tai_into(readings, results) -> count"},
      {"from_utc_into", from_utc_into, METH_VARARGS, "from_utc_into(times_ns, readings) -> count"},
      {"from_tai_into", from_tai_into, METH_VARARGS, "from_tai_into(times_ns, readings) -> count"},
      {},
  });
  static std::array documentation = std::to_array(
      "Opens the page at `path`, else $COTIME_CLOCK, else /run/cotime/clock. Threads may share it. "
      "With observer=True it is never a member.");
  std::array slots{slot(Py_tp_new, Clock::create),        slot(Py_tp_init, open),
                   slot(Py_tp_dealloc, Clock::destroy),   slot(Py_tp_methods, methods.data()),
                   slot(Py_tp_doc, documentation.data()), PyType_Slot{}};
  PyType_Spec spec{"cotime._native.Clock", sizeof(Clock), 0, Py_TPFLAGS_DEFAULT | Py_TPFLAGS_BASETYPE,
                   slots.data()};
  return PyType_FromSpec(&spec);
}

}  // namespace cotime::python
