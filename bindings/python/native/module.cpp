#include "objects.h"
#include "signal_relay.h"

using namespace cotime::python;

// NOLINTNEXTLINE(readability-identifier-naming,bugprone-reserved-identifier): Python looks for this name.
PyMODINIT_FUNC PyInit__native() {
  static PyModuleDef definition{PyModuleDef_HEAD_INIT, "cotime._native", "libcotime, for Python.", -1};
  Owned module = own(import_values() && end_relays_at_fork() ? PyModule_Create(&definition) : nullptr);
  if (!module) return nullptr;
  for (const auto define : {define_bridge, define_clock, define_cycle, define_stamp, define_watch}) {
    const Owned type = own(define());
    if (!type || PyModule_AddType(module.get(), reinterpret_cast<PyTypeObject*>(type.get())) != 0)
      return nullptr;
  }
  return module.release();
}
