// The extension's classes.
#pragma once

#include "values.h"

#include <cxxabi.h>
#include <unistd.h>

#include <new>

namespace cotime::python {

// A Python object that holds one C++ value.
template <class Value>
struct Holder {
  PyObject base;
  Value value;

  [[nodiscard]] static Value& of(PyObject* object) { return reinterpret_cast<Holder*>(object)->value; }

  [[nodiscard]] static PyObject* create(PyTypeObject* type, PyObject* /*arguments*/ = nullptr,
                                        PyObject* /*keywords*/ = nullptr) {
    PyObject* const object = type->tp_alloc(type, 0);
    if (object != nullptr) new (&of(object)) Value();
    return object;
  }

  static void destroy(PyObject* object) {
    PyTypeObject* const type = Py_TYPE(object);
    of(object).~Value();
    type->tp_free(object);
    Py_DECREF(type);
  }

  // close(), and the two halves of a `with` statement.
  static PyObject* close(PyObject* object, PyObject* /*arguments*/) {
    of(object) = Value();
    Py_RETURN_NONE;
  }
  static PyObject* enter(PyObject* object, PyObject* /*arguments*/) { return Py_NewRef(object); }
};

// Shared, so that close() cannot pull it from under a watch or another thread's call.
using Handle = std::shared_ptr<cotime_clock>;

// What a Clock, a Watch or a Bridge holds. Null, with ValueError set, if it is closed.
template <class Opened>
[[nodiscard]] Opened* open_one(PyObject* object) {
  Opened* const opened = Holder<std::shared_ptr<Opened>>::of(object).get();
  const char* const other = std::is_same_v<Opened, cotime_watch> ? "watch" : "bridge";
  if (opened == nullptr)
    PyErr_Format(PyExc_ValueError, "the %s is closed",
                 std::is_same_v<Opened, cotime_clock> ? "clock" : other);
  return opened;
}

[[nodiscard]] inline cotime_clock* open_handle(PyObject* clock) { return open_one<cotime_clock>(clock); }

// An object that owns `opened`, and keeps its clock open.
template <class Opened>
[[nodiscard]] PyObject* made_by(PyObject* clock, PyTypeObject* type, Opened* opened, void (*close)(Opened*)) {
  using Object = Holder<std::shared_ptr<Opened>>;
  std::shared_ptr<Opened> owned(opened,
                                [kept = Holder<Handle>::of(clock), close](Opened* done) { close(done); });
  PyObject* const self = Object::create(type);
  if (self != nullptr) Object::of(self) = std::move(owned);
  return self;
}

// Runs `call` while other threads have the interpreter. The handle must be a copy of the Clock's.
template <class Opened, class Call>
auto unlocked(const std::shared_ptr<Opened>& clock, Call call) {
  PyThreadState* const state = PyEval_SaveThread();
  const auto result = call(clock.get());
  try {
    PyEval_RestoreThread(state);
  } catch (abi::__forced_unwind&) {
    // The interpreter is ending, and would unwind this thread through frames that own its objects. Python
    // itself leaves such a thread asleep from 3.14 on.
    for (;;) ::pause();
  }
  return result;
}

// A class whose objects only a method of Clock makes, through `kept`.
template <class Object>
[[nodiscard]] PyObject* define_made_by_clock(const char* name, PyMethodDef* methods, PyTypeObject*& kept) {
  std::array slots{slot(Py_tp_dealloc, Object::destroy), slot(Py_tp_methods, methods), PyType_Slot{}};
  PyType_Spec spec{name, sizeof(Object), 0, Py_TPFLAGS_DEFAULT | Py_TPFLAGS_DISALLOW_INSTANTIATION,
                   slots.data()};
  PyObject* const type = PyType_FromSpec(&spec);
  kept = reinterpret_cast<PyTypeObject*>(Py_XNewRef(type));
  return type;
}

// Each returns the class, as a new reference.
[[nodiscard]] PyObject* define_bridge();
[[nodiscard]] PyObject* define_cycle();
[[nodiscard]] PyObject* define_clock();
[[nodiscard]] PyObject* define_stamp();
[[nodiscard]] PyObject* define_watch();

// A method of Bridge.
PyObject* from_kernel_into(PyObject* bridge, PyObject* arguments);

// Methods of Clock.
PyObject* bridge(PyObject* clock, PyObject* arguments, PyObject* keywords);
PyObject* cycle(PyObject* clock, PyObject* arguments, PyObject* keywords);
PyObject* cycle_hz(PyObject* clock, PyObject* arguments, PyObject* keywords);
PyObject* watch(PyObject* clock, PyObject* arguments, PyObject* keywords);
PyObject* stamp(PyObject* clock, PyObject* unused);
PyObject* convert(PyObject* clock, PyObject* arguments, PyObject* keywords);
PyObject* stamp_into(PyObject* clock, PyObject* arguments);
PyObject* convert_into(PyObject* clock, PyObject* arguments);
PyObject* to_utc_into(PyObject* clock, PyObject* arguments);
PyObject* to_tai_into(PyObject* clock, PyObject* arguments);
PyObject* from_utc_into(PyObject* clock, PyObject* arguments);
PyObject* from_tai_into(PyObject* clock, PyObject* arguments);

}  // namespace cotime::python
