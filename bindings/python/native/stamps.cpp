// cotime.Stamp, and the methods of Clock that take stamps one by one.
#include "objects.h"

namespace cotime::python {
namespace {

using Stamp = Holder<cotime_stamp>;

PyTypeObject* stamp_type = nullptr;

int export_bytes(PyObject* self, Py_buffer* view, int flags) {
  return PyBuffer_FillInfo(view, self, &Stamp::of(self), sizeof(cotime_stamp), 0, flags);
}

// For pickle and copy, as a queue between processes needs.
PyObject* state_of(PyObject* self, PyObject* /*unused*/) { return PyBytes_FromObject(self); }

PyObject* restore(PyObject* self, PyObject* state) {
  if (PyBytes_Check(state) == 0 || PyBytes_Size(state) != sizeof(cotime_stamp))
    return PyErr_Format(PyExc_ValueError, "not the state of a stamp");
  std::memcpy(&Stamp::of(self), PyBytes_AsString(state), sizeof(cotime_stamp));
  Py_RETURN_NONE;
}

}  // namespace

PyObject* define_stamp() {
  static auto methods = std::to_array<PyMethodDef>(
      {{"__getstate__", state_of, METH_NOARGS}, {"__setstate__", restore, METH_O}, {}});
  std::array slots{slot(Py_tp_new, Stamp::create), slot(Py_tp_dealloc, Stamp::destroy),
                   slot(Py_bf_getbuffer, export_bytes), slot(Py_tp_methods, methods.data()), PyType_Slot{}};
  PyType_Spec spec{"cotime._native.Stamp", sizeof(Stamp), 0, Py_TPFLAGS_DEFAULT, slots.data()};
  PyObject* const type = PyType_FromSpec(&spec);
  stamp_type = reinterpret_cast<PyTypeObject*>(Py_XNewRef(type));
  return type;
}

PyObject* stamp(PyObject* clock, PyObject* /*unused*/) {
  cotime_clock* const handle = open_handle(clock);
  if (handle == nullptr) return nullptr;
  const cotime_stamp now = cotime_stamp_now(handle);
  PyObject* const result = Stamp::create(stamp_type);
  if (result != nullptr) Stamp::of(result) = now;
  return result;
}

PyObject* convert(PyObject* clock, PyObject* arguments, PyObject* keywords) {
  PyObject* stamps = nullptr;
  if (!parse(arguments, keywords, "O:convert", std::array{"stamps"}, &stamps)) return nullptr;
  Owned list = own(PySequence_List(stamps));
  if (!list || open_handle(clock) == nullptr) return nullptr;
  const Handle handle = Holder<Handle>::of(clock);
  for (Py_ssize_t i = 0; i < PyList_Size(list.get()); ++i) {
    PyObject* const item = PyList_GetItem(list.get(), i);
    if (Py_TYPE(item) != stamp_type)
      return PyErr_Format(PyExc_TypeError, "item %zd is of type %s, not a Stamp", i, Py_TYPE(item)->tp_name);
    cotime_reading reading;
    cotime_convert(handle.get(), &Stamp::of(item), 1, &reading);
    PyObject* const converted = to_python(reading);
    if (converted == nullptr || PyList_SetItem(list.get(), i, converted) != 0) return nullptr;
  }
  return list.release();
}

}  // namespace cotime::python
