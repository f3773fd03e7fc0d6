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
  PyObject* source;
  PyObject* source_state;
  PyObject* program;
  PyObject* quality;
  PyObject* smp_synch;
  std::array<PyObject*, COTIME_SMP_SYNCH_GLOBAL + 1> smp_synchs;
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
  const std::array owned{own(items)...};
  if ((... || (items == nullptr))) return nullptr;
  const Owned plain = own(PyTuple_Pack(sizeof...(items), items...));
  const Owned arguments = own(plain ? PyTuple_Pack(1, plain.get()) : nullptr);
  return arguments ? PyTuple_Type.tp_new(reinterpret_cast<PyTypeObject*>(type), arguments.get(), nullptr)
                   : nullptr;
}

PyObject* none() { return Py_NewRef(Py_None); }

// The collector does not know of it, so nobody else can get hold of it before it is filled in.
Owned hidden(PyObject* tuple) {
  if (tuple != nullptr) PyObject_GC_UnTrack(tuple);
  return own(tuple);
}

// Takes the items over, and gives the tuple up.
template <class... Items>
PyObject* filled(Owned& tuple, Items... items) {
  Py_ssize_t place = 0;
  bool whole = true;
  for (PyObject* item : {items...}) {
    whole = item != nullptr && PyTuple_SetItem(tuple.get(), place++, item) == 0 && whole;
  }
  return whole ? tuple.release() : nullptr;
}

// Calls `make` with the fields of a Reading.
template <class Make>
PyObject* with_fields(const cotime_reading& reading, Make make) {
  const auto index = static_cast<std::size_t>(reading.status);
  PyObject* const status = index < classes.statuses.size() ? Py_NewRef(classes.statuses[index])
                                                           : member(classes.status, reading.status);
  return make(PyLong_FromLong(reading.time_ns), PyLong_FromLong(reading.error_ns), status,
              PyLong_FromUnsignedLong(reading.disruptions), PyLong_FromUnsignedLong(reading.epoch));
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
      !find(classes.reason, "Reason") || !find(classes.limit, "Limit") || !find(classes.source, "Source") ||
      !find(classes.source_state, "SourceState") || !find(classes.program, "Program") ||
      !find(classes.quality, "Quality") || !find(classes.smp_synch, "SmpSynch"))
    return false;
  return list_members(classes.status, classes.statuses) && list_members(classes.outcome, classes.outcomes) &&
         list_members(classes.smp_synch, classes.smp_synchs);
}

PyObject* to_python(const cotime_reading& reading) {
  return with_fields(reading, [](auto... fields) { return named_tuple(classes.reading, fields...); });
}

PyObject* to_python(const cotime_standing& standing) {
  const cotime_source& stated = standing.source;
  const Owned by_name = own(
      Py_BuildValue("{sNsk}", "source",
                    PyObject_CallFunction(classes.source, "NNikl", member(classes.source_state, stated.state),
                                          member(classes.program, stated.program), stated.clock_class,
                                          stated.id, stated.offset_ns),
                    "utc_dropouts", standing.utc_dropouts));
  if (!by_name) return nullptr;
  Owned tuple = own(PyObject_CallFunction(
      classes.standing, "NiiNllllddkk", PyBool_FromLong(standing.synchronized), standing.tai_offset_s,
      standing.leap, member(classes.limit, standing.limit), standing.leap_at_ns, standing.max_error_ns,
      standing.estimated_error_ns, standing.age_ns, standing.rate_ppm, standing.steering_limit_ppm,
      standing.steps, standing.breaches));
  return tuple && PyObject_SetAttrString(tuple.get(), "__dict__", by_name.get()) == 0 ? tuple.release()
                                                                                      : nullptr;
}

PyObject* to_python(const cotime_quality& quality) {
  return named_tuple(classes.quality, Py_NewRef(classes.smp_synchs.at(quality.smp_synch)),
                     PyLong_FromLong(quality.clock_class), PyLong_FromLong(quality.clock_accuracy),
                     PyLong_FromUnsignedLong(quality.grandmaster), PyLong_FromLong(quality.accuracy_ns),
                     PyLong_FromLong(quality.unproved_error_ns));
}

Verdict::Verdict(PyObject* blank)
    : result_(hidden(blank)),
      reading_(
          hidden(result_ ? named_tuple(classes.reading, none(), none(), none(), none(), none()) : nullptr)),
      spare_(hidden(reading_ ? named_tuple(classes.wake, none(), none()) : nullptr)) {}

Verdict Verdict::for_wake() { return Verdict(named_tuple(classes.wake, none(), none())); }
Verdict Verdict::for_tick() { return Verdict(named_tuple(classes.tick, none(), none(), none(), none())); }

// From Python 3.12 an allocation only schedules the collection, and this is the call that runs it.
bool Verdict::ready() const { return spare_ && PyErr_CheckSignals() == 0; }

PyObject* Verdict::reading_of(const cotime_reading& reading) {
  return with_fields(reading, [this](auto... fields) { return filled(reading_, fields...); });
}

PyObject* Verdict::wake(int outcome, const cotime_reading& reading) {
  return filled(result_, outcome_of(outcome), reading_of(reading));
}

PyObject* Verdict::tick(int outcome, const cotime_tick& given) {
  return filled(result_, outcome_of(outcome), PyLong_FromLong(given.deadline_ns),
                PyLong_FromUnsignedLong(given.missed), reading_of(given.woke));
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
