// What the tool asks of libvirt. Never use it from libvirt's hook, for which libvirt is waiting.
#pragma once

#include <memory>
#include <string>
#include <vector>

namespace cotime::vm {

struct Domain {
  std::string name;
  std::string uuid;
  bool running = false;  // It has a QEMU, which may be paused.
  bool paused = false;
  bool saved = false;       // Its next start resumes it, with the devices that it had.
  bool persistent = false;  // It outlasts its shutdown.
  std::string xml;          // As it runs now or was saved, or else as it will start.
  std::string next_xml;     // As it will next start cold, secrets included.
};

// A name may also be a UUID. An unknown one throws BadInput, and any other failure std::runtime_error.
class Hypervisor {
 public:
  virtual ~Hypervisor() = default;

  [[nodiscard]] virtual Domain domain(const std::string& name) = 0;
  [[nodiscard]] virtual std::vector<Domain> domains() = 0;  // By name.
  [[nodiscard]] virtual std::string capabilities() = 0;
  virtual void define(const std::string& xml) = 0;
  // Starts a transient VM, paused, and ends it. Returns why it did not start, if so.
  [[nodiscard]] virtual std::string try_start(const std::string& xml) = 0;
  virtual void suspend(const std::string& name) = 0;
  virtual void resume(const std::string& name) = 0;
};

// An empty URI means $LIBVIRT_DEFAULT_URI, else qemu:///system.
[[nodiscard]] std::unique_ptr<Hypervisor> connect(const std::string& uri = "");

}  // namespace cotime::vm

// The module's entry. The caller owns the result.
extern "C" cotime::vm::Hypervisor* cotime_connect_libvirt(const char* uri);
