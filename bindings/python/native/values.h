// Between libcotime's values and the classes of cotime/_values.py. A null result means that Python has an
// exception set.
#pragma once

#include <Python.h>
#include <cotime.h>

#include <array>
#include <cstdint>
#include <cstring>
#include <memory>

namespace cotime::python {

using Owned = std::unique_ptr<PyObject, void (*)(PyObject*)>;
[[nodiscard]] inline Owned own(PyObject* object) { return {object, Py_DecRef}; }

// Call once, before any of the rest.
[[nodiscard]] bool import_values();

[[nodiscard]] PyObject* to_python(const cotime_reading& reading);
[[nodiscard]] PyObject* to_python(const cotime_standing& standing);
[[nodiscard]] PyObject* to_python(const cotime_quality& quality);
[[nodiscard]] PyObject* notice_of(int reason, const cotime_reading& reading, std::int64_t synced_until_ns);

// The result of one wait. Its tuples are made beforehand, since making one can set off a garbage collection,
// which would come between the verdict and the caller.
class Verdict {
 public:
  [[nodiscard]] static Verdict for_wake();
  [[nodiscard]] static Verdict for_tick();

  // Runs the signal handlers and the collection that are due. Call it before the wait, and again before the
  // reading that decides. False means that Python has an exception set.
  [[nodiscard]] bool ready() const;

  [[nodiscard]] PyObject* wake(int outcome, const cotime_reading& reading);
  [[nodiscard]] PyObject* tick(int outcome, const cotime_tick& given);

 private:
  explicit Verdict(PyObject* blank);
  [[nodiscard]] PyObject* reading_of(const cotime_reading& reading);

  Owned result_;
  Owned reading_;
  // Unpacking a named tuple makes an iterator. This keeps its place in the collector's count until then.
  Owned spare_;
};

// Sets the OSError for a negative result of libcotime, and returns null.
PyObject* raise(int result, PyObject* path = nullptr);

// PyArg_ParseTupleAndKeywords, with names that are constant.
template <std::size_t kNames, class... Targets>
[[nodiscard]] bool parse(PyObject* arguments, PyObject* keywords, const char* format,
                         const std::array<const char*, kNames>& names, Targets... targets) {
  std::array<char*, kNames + 1> list{};
  std::memcpy(static_cast<void*>(list.data()), static_cast<const void*>(names.data()), sizeof names);
  return PyArg_ParseTupleAndKeywords(arguments, keywords, format, list.data(), targets...) != 0;
}

// Python's tables take every kind of function as one type.
template <class Function>
[[nodiscard]] PyCFunction method(Function* function) {
  return reinterpret_cast<PyCFunction>(reinterpret_cast<void (*)()>(function));
}
template <class Function>
[[nodiscard]] PyType_Slot slot(int number, Function* function) {
  return {number, reinterpret_cast<void*>(function)};
}

}  // namespace cotime::python
