#include "values.h"

#include <algorithm>
#include <span>

namespace cotime::python {
namespace {

// They live as long as the process.
struct Classes {
  PyObject* reading;
  PyObject* wake;
  PyObject* tick;
  PyObject* notice;
  PyObject* standing;
  PyObject* status;
  PyObject* outcome;
  PyObject* reason;
  PyObject* limit;
  std::array<PyObject*, COTIME_SYNCED + 1> statuses;
  std::array<PyObject*, COTIME_UNTRUSTED + 1> outcomes;
};
Classes classes;

PyObject* member(PyObject* enumeration, int value) { return PyObject_CallFunction(enumeration, "i", value); }

// A member that is at hand, since a call into Python could give the interpreter to another thread.
PyObject* outcome_of(int outcome) {
  return outcome >= 0 ? Py_NewRef(classes.outcomes.at(outcome)) : member(classes.outcome, outcome);
}

bool list_members(PyObject* enumeration, std::span<PyObject*> members) {
  int value = 0;
  return std::ranges::all_of(members, [&](PyObject*& place) {
    place = member(enumeration, value++);
    return place != nullptr;
  });
}

// A named tuple's own constructor is Python code, and would take most of a read's time. Takes the items over.
template <class... Items>
PyObject* named_tuple(PyObject* type, Items... items) {
  auto* const tuple_type = reinterpret_cast<PyTypeObject*>(type);
  PyObject* const tuple =
      (... && (items != nullptr)) ? PyType_GenericAlloc(tuple_type, sizeof...(items)) : nullptr;
  Py_ssize_t place = 0;
  for (PyObject* item : {items...}) {
    if (tuple == nullptr) {
      Py_XDECREF(item);
    } else {
      PyTuple_SET_ITEM(tuple, place++, item);
    }
  }
  return tuple;
}

}  // namespace

bool import_values() {
  const Owned module = own(PyImport_ImportModule("cotime._values"));
  const auto find = [&module](PyObject*& target, const char* name) {
    target = PyObject_GetAttrString(module.get(), name);
    return target != nullptr;
  };
  if (!module || !find(classes.reading, "Reading") || !find(classes.wake, "Wake") ||
      !find(classes.tick, "Tick") || !find(classes.notice, "Notice") || !find(classes.standing, "Standing") ||
      !find(classes.status, "Status") || !find(classes.outcome, "Outcome") ||
      !find(classes.reason, "Reason") || !find(classes.limit, "Limit"))
    return false;
  return list_members(classes.status, classes.statuses) && list_members(classes.outcome, classes.outcomes);
}

PyObject* to_python(const cotime_reading& reading) {
  const auto index = static_cast<std::size_t>(reading.status);
  PyObject* const status = index < classes.statuses.size() ? Py_NewRef(classes.statuses[index])
                                                           : member(classes.status, reading.status);
  return named_tuple(classes.reading, PyLong_FromLong(reading.time_ns), PyLong_FromLong(reading.error_ns),
                     status, PyLong_FromUnsignedLong(reading.disruptions),
                     PyLong_FromUnsignedLong(reading.epoch));
}

PyObject* to_python(const cotime_standing& standing) {
  return PyObject_CallFunction(classes.standing, "NiiNllllddkk", PyBool_FromLong(standing.synchronized),
                               standing.tai_offset_s, standing.leap, member(classes.limit, standing.limit),
                               standing.leap_at_ns, standing.max_error_ns, standing.estimated_error_ns,
                               standing.age_ns, standing.rate_ppm, standing.steering_limit_ppm,
                               standing.steps, standing.breaches);
}

PyObject* wake_of(int outcome, const cotime_reading& reading) {
  return named_tuple(classes.wake, outcome_of(outcome), to_python(reading));
}

PyObject* tick_of(int outcome, const cotime_tick& tick) {
  return named_tuple(classes.tick, outcome_of(outcome), PyLong_FromLong(tick.deadline_ns),
                     PyLong_FromUnsignedLong(tick.missed), to_python(tick.woke));
}

PyObject* notice_of(int reason, const cotime_reading& reading, std::int64_t synced_until_ns) {
  return named_tuple(classes.notice, member(classes.reason, reason), to_python(reading),
                     PyLong_FromLong(synced_until_ns));
}

PyObject* raise(int result, PyObject* path) {
  const Owned error = own(PyObject_CallFunction(PyExc_OSError, "isO", -result, cotime_strerror(result),
                                                path != nullptr ? path : Py_None));
  if (error) PyErr_SetObject(reinterpret_cast<PyObject*>(Py_TYPE(error.get())), error.get());
  return nullptr;
}

}  // namespace cotime::python
