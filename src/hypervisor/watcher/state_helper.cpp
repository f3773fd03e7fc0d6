#include "hypervisor/watcher/state_helper.h"

#include <syslog.h>
#include <systemd/sd-bus.h>

#include <cstdint>
#include <memory>
#include <string>
#include <system_error>

#include "hypervisor/devices.h"

namespace cotime::vm {
namespace {

// The names that a bus would have given them.
constexpr const char* kQemuOnBus = ":1.0";
constexpr const char* kHelperOnBus = ":1.1";

constexpr std::uint32_t kAlreadyRunning = 2;

void require(int result) {
  if (result < 0) throw std::system_error(-result, std::generic_category(), "cannot talk to QEMU");
}

int answer_load(sd_bus_message* call, const std::function<void()>& loaded) try {
  loaded();
  return ::sd_bus_reply_method_return(call, "");
} catch (const std::exception& error) {
  ::syslog(LOG_ERR, "a VM's saved state is refused: %s", error.what());
  return ::sd_bus_reply_method_errorf(call, SD_BUS_ERROR_FAILED, "cotime: %s", error.what());
}

int answer(sd_bus_message* call, const std::function<void()>& loaded) {
  const auto is = [call](const char* method) {
    return ::sd_bus_message_is_method_call(call, nullptr, method) > 0;
  };
  if (is("Hello")) return ::sd_bus_reply_method_return(call, "s", kQemuOnBus);
  if (is("AddMatch") || is("RemoveMatch")) return ::sd_bus_reply_method_return(call, "");
  // QEMU asks these of the bus itself.
  if (is("StartServiceByName")) return ::sd_bus_reply_method_return(call, "u", kAlreadyRunning);
  if (is("GetNameOwner")) return ::sd_bus_reply_method_return(call, "s", "org.freedesktop.DBus");
  if (is("ListQueuedOwners")) return ::sd_bus_reply_method_return(call, "as", 1, kHelperOnBus);
  if (is("GetAll"))
    return ::sd_bus_reply_method_return(call, "a{sv}", 1, "Id", "s", std::string{kWatcherId}.c_str());
  // There is nothing to save, but QEMU takes an empty answer for a fault.
  if (is("Save")) return ::sd_bus_reply_method_return(call, "ay", 1, 0);
  if (is("Load")) return answer_load(call, loaded);
  return is(nullptr) ? ::sd_bus_reply_method_errorf(call, SD_BUS_ERROR_UNKNOWN_METHOD, "not served") : 0;
}

}  // namespace

void serve_state_calls(platform::Descriptor qemu, const std::function<void()>& loaded) {
  sd_bus* bus = nullptr;
  require(::sd_bus_new(&bus));
  const std::unique_ptr<sd_bus, decltype(&::sd_bus_unref)> owner(bus, &::sd_bus_unref);
  sd_id128_t id;
  require(::sd_id128_randomize(&id));
  require(::sd_bus_set_server(bus, 1, id));
  const int socket = qemu.release();
  require(::sd_bus_set_fd(bus, socket, socket));
  require(::sd_bus_start(bus));
  while (::sd_bus_is_open(bus) > 0) {
    sd_bus_message* call = nullptr;
    const int progress = ::sd_bus_process(bus, &call);
    const std::unique_ptr<sd_bus_message, decltype(&::sd_bus_message_unref)> held(call,
                                                                                  &::sd_bus_message_unref);
    require(progress);
    if (call != nullptr) require(answer(call, loaded));
    if (progress == 0) static_cast<void>(::sd_bus_wait(bus, UINT64_MAX));
  }
}

}  // namespace cotime::vm
