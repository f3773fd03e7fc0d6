// Answers cotime's questions to KVM, on a machine that may have none. It is preloaded.
//
// While $KVM_TSC_KHZ is set, any file dev/kvm is there, and tells that frequency. It can scale the TSC unless
// $KVM_CANNOT_SCALE is set.
#undef _FORTIFY_SOURCE  // It would define open() itself.
#include <fcntl.h>
#include <linux/kvm.h>
#include <sys/ioctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdarg>
#include <cstdlib>
#include <string_view>

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name, cert-dcl50-cpp): the C library's forms.
extern "C" int open(const char* path, int flags, ...) {
  va_list rest;
  va_start(rest, flags);
  const mode_t mode = va_arg(rest, mode_t);
  va_end(rest);
  const bool stands_in =
      std::getenv("KVM_TSC_KHZ") != nullptr && std::string_view{path}.ends_with("/dev/kvm");
  return static_cast<int>(::syscall(SYS_open, stands_in ? "/dev/null" : path, flags, mode));
}

extern "C" int ioctl(int file, unsigned long request, ...) noexcept {
  va_list rest;
  va_start(rest, request);
  const unsigned long argument = va_arg(rest, unsigned long);
  va_end(rest);
  const char* const khz = std::getenv("KVM_TSC_KHZ");
  if (khz == nullptr || _IOC_TYPE(request) != KVMIO)
    return static_cast<int>(::syscall(SYS_ioctl, file, request, argument));
  if (request == KVM_GET_TSC_KHZ) return static_cast<int>(std::strtol(khz, nullptr, 10));
  if (request == KVM_CHECK_EXTENSION)
    return argument == KVM_CAP_TSC_CONTROL && std::getenv("KVM_CANNOT_SCALE") == nullptr ? 1 : 0;
  return ::dup(file);  // A VM or a vCPU.
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name, cert-dcl50-cpp)
