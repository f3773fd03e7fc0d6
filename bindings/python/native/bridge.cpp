// cotime.Bridge: between the clock and one of the guest kernel's.
#include "objects.h"

namespace cotime::python {
namespace {

using OpenBridge = std::shared_ptr<cotime_bridge>;
using Bridge = Holder<OpenBridge>;

PyTypeObject* bridge_type = nullptr;

template <int (*kCall)(cotime_bridge*, std::int64_t, cotime_reading*)>
PyObject* cross(PyObject* self, PyObject* given) {
  const std::int64_t time = PyLong_AsLong(given);
  if ((time == -1 && PyErr_Occurred() != nullptr) || open_one<cotime_bridge>(self) == nullptr) return nullptr;
  cotime_reading reading{};
  const int result = kCall(Bridge::of(self).get(), time, &reading);
  return result < 0 ? raise(result) : to_python(reading);
}

int from_kernel(cotime_bridge* bridge, std::int64_t time, cotime_reading* reading) {
  return cotime_from_kernel(bridge, &time, 1, reading);
}

}  // namespace

PyObject* define_bridge() {
  static auto methods = std::to_array<PyMethodDef>({
      {"from_kernel", cross<from_kernel>, METH_O, "from_kernel(kernel_ns) -> Reading"},
      {"from_kernel_into", from_kernel_into, METH_VARARGS, "from_kernel_into(kernel_ns, readings) -> count"},
      {"to_kernel", cross<cotime_to_kernel>, METH_O, "to_kernel(time_ns) -> Reading"},
      {"close", Bridge::close, METH_NOARGS},
      {"__enter__", Bridge::enter, METH_NOARGS},
      {"__exit__", Bridge::close, METH_VARARGS},
      {},
  });
  return define_made_by_clock<Bridge>("cotime._native.Bridge", methods.data(), bridge_type);
}

PyObject* bridge(PyObject* clock, PyObject* arguments, PyObject* keywords) {
  int kernel_clock = 0;
  double limit_ppm = 0;
  if (!parse(arguments, keywords, "i|d:bridge", std::array{"kernel_clock", "limit_ppm"}, &kernel_clock,
             &limit_ppm) ||
      open_handle(clock) == nullptr)
    return nullptr;
  cotime_bridge* opened = nullptr;
  const int result = cotime_bridge_open(open_handle(clock), kernel_clock, limit_ppm, &opened);
  return result < 0 ? raise(result) : made_by(clock, bridge_type, opened, cotime_bridge_close);
}

}  // namespace cotime::python
