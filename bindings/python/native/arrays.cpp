// The methods that work on whole arrays, through the buffer protocol.
#include "objects.h"

#include <span>
#include <string_view>
#include <type_traits>

namespace cotime::python {
namespace {

// Under this many samples, the work takes less time than another thread would keep the interpreter.
constexpr std::size_t kWorthUnlocking = 100'000;

// A borrowed buffer, as an array of T.
template <class T>
class Array {
 public:
  Array() = default;
  Array(const Array&) = delete;
  Array& operator=(const Array&) = delete;
  ~Array() { PyBuffer_Release(&view_); }

  // False with an exception set.
  [[nodiscard]] bool borrow(PyObject* object) {
    const int access = std::is_const_v<T> ? 0 : PyBUF_WRITABLE;
    if (PyObject_GetBuffer(object, &view_, PyBUF_C_CONTIGUOUS | PyBUF_FORMAT | access) != 0) return false;
    if (!holds_our_kind()) {
      PyErr_Format(PyExc_TypeError, "an array of format '%s' does not hold %s", view_.format, name());
    } else if (view_.len % sizeof(T) != 0) {
      PyErr_Format(PyExc_ValueError, "%zd bytes are no whole number of %s, which have %zu each", view_.len,
                   name(), sizeof(T));
    } else if (view_.len > 0 && reinterpret_cast<std::uintptr_t>(view_.buf) % alignof(T) != 0) {
      PyErr_Format(PyExc_ValueError, "an array of %s must start at a multiple of %zu bytes", name(),
                   alignof(T));
    }
    return PyErr_Occurred() == nullptr;
  }

  [[nodiscard]] std::span<T> items() const { return {static_cast<T*>(view_.buf), view_.len / sizeof(T)}; }

 private:
  using Plain = std::remove_const_t<T>;

  [[nodiscard]] static const char* name() {
    if (std::is_same_v<Plain, std::int64_t>) return "64-bit times";
    return std::is_same_v<Plain, cotime_stamp> ? "stamps" : "readings";
  }

  // Bytes, 64-bit integers, or records of the right size. Floats would be misread in silence.
  [[nodiscard]] bool holds_our_kind() const {
    std::string_view format = view_.format != nullptr ? view_.format : "B";
    if (format.starts_with('@') || format.starts_with('<') || format.starts_with('='))
      format.remove_prefix(1);
    if (format == "B" || format == "b" || format == "c") return true;
    if (format == "q" || format == "l" || format == "Q" || format == "L") return view_.itemsize == 8;
    return std::is_class_v<T> && view_.itemsize == sizeof(T) && format.find_first_of(">!") == format.npos;
  }

  Py_buffer view_{};
};

template <class Opened, class Given>
PyObject* fill(PyObject* self, PyObject* arguments,
               int (*call)(Opened*, const Given*, std::size_t, cotime_reading*)) {
  PyObject* first = nullptr;
  PyObject* second = nullptr;
  Array<const Given> given;
  Array<cotime_reading> results;
  if (PyArg_ParseTuple(arguments, "OO", &first, &second) == 0 || !given.borrow(first) ||
      !results.borrow(second) || open_one<Opened>(self) == nullptr)
    return nullptr;
  const std::size_t count = given.items().size();
  if (results.items().size() < count)
    return PyErr_Format(PyExc_ValueError, "there is room for %zu readings, not %zu", results.items().size(),
                        count);
  const auto run = [&](Opened* handle) {
    const bool takes_a_pair = std::is_same_v<Opened, cotime_bridge>;
    return count > 0 || takes_a_pair ? call(handle, given.items().data(), count, results.items().data()) : 0;
  };
  const auto handle = Holder<std::shared_ptr<Opened>>::of(self);
  // It is the interpreter that keeps a bridge to one thread at a time.
  const bool unlocks = std::is_same_v<Opened, cotime_clock> && count >= kWorthUnlocking;
  const int result = unlocks ? unlocked(handle, run) : run(handle.get());
  return result < 0 ? raise(result) : PyLong_FromSize_t(count);
}

int convert_many(cotime_clock* clock, const cotime_stamp* stamps, std::size_t count,
                 cotime_reading* readings) {
  cotime_convert(clock, stamps, count, readings);
  return 0;
}

}  // namespace

PyObject* stamp_into(PyObject* clock, PyObject* arguments) {
  cotime_clock* const handle = open_handle(clock);
  if (handle == nullptr) return nullptr;
  const cotime_stamp now = cotime_stamp_now(handle);
  PyObject* target = nullptr;
  Py_ssize_t index = 0;
  Array<cotime_stamp> stamps;
  if (PyArg_ParseTuple(arguments, "On:stamp_into", &target, &index) == 0 || !stamps.borrow(target))
    return nullptr;
  if (static_cast<std::size_t>(index) >= stamps.items().size())
    return PyErr_Format(PyExc_IndexError, "no stamp %zd in an array of %zu", index, stamps.items().size());
  stamps.items()[index] = now;
  Py_RETURN_NONE;
}

PyObject* convert_into(PyObject* clock, PyObject* arguments) { return fill(clock, arguments, convert_many); }
PyObject* from_kernel_into(PyObject* bridge, PyObject* arguments) {
  return fill(bridge, arguments, cotime_from_kernel);
}
PyObject* to_utc_into(PyObject* clock, PyObject* arguments) {
  return fill(clock, arguments, cotime_to_utc_many);
}
PyObject* to_tai_into(PyObject* clock, PyObject* arguments) {
  return fill(clock, arguments, cotime_to_tai_many);
}
PyObject* from_utc_into(PyObject* clock, PyObject* arguments) {
  return fill(clock, arguments, cotime_from_utc_many);
}
PyObject* from_tai_into(PyObject* clock, PyObject* arguments) {
  return fill(clock, arguments, cotime_from_tai_many);
}

}  // namespace cotime::python
