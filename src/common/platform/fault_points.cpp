#include "common/platform/fault_points.h"

#include <dlfcn.h>

#include "common/base/errors.h"

namespace cotime::platform {

FaultPoints& load_fault_points(const std::string& module, const std::string& argument) {
  static FaultPoints none;
  if (module.empty()) return none;
  void* const library = ::dlopen(module.c_str(), RTLD_NOW | RTLD_LOCAL);
  void* const entry = library == nullptr ? nullptr : ::dlsym(library, kFaultModuleEntry);
  if (entry == nullptr) throw BadInput(std::string("cannot load the fault module: ") + ::dlerror());
  return *reinterpret_cast<FaultModuleEntry>(entry)(argument.c_str());
}

}  // namespace cotime::platform
