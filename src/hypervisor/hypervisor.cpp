#include "hypervisor/hypervisor.h"

#include <dlfcn.h>
#include <fmt/format.h>

#include <cstdlib>
#include <filesystem>
#include <stdexcept>

#include "common/platform/procfs.h"

namespace cotime::vm {

std::unique_ptr<Hypervisor> connect(const std::string& uri) {
  const auto prefix = platform::installed_prefix();
  // Never closed: libvirt cannot be unloaded.
  void* module = ::dlopen((prefix / "libexec/cotime/cotime-libvirt.so").c_str(), RTLD_NOW);
  void* entry = module == nullptr ? nullptr : ::dlsym(module, "cotime_connect_libvirt");
  if (entry == nullptr) {
    throw std::runtime_error(fmt::format("this needs a host with libvirt and the package cotime-host: {}",
                                         ::dlerror()));  // NOLINT(concurrency-mt-unsafe): glibc's is.
  }
  const char* chosen = uri.empty() ? ::secure_getenv("LIBVIRT_DEFAULT_URI") : uri.c_str();
  if (chosen == nullptr || *chosen == '\0') chosen = "qemu:///system";
  return std::unique_ptr<Hypervisor>(reinterpret_cast<decltype(&cotime_connect_libvirt)>(entry)(chosen));
}

}  // namespace cotime::vm
