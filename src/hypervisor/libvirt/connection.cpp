// The Hypervisor, on libvirt's client library.
#include <fmt/format.h>
#include <libvirt/libvirt.h>
#include <libvirt/virterror.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <span>
#include <stdexcept>

#include "common/base/errors.h"
#include "hypervisor/hypervisor.h"

namespace cotime::vm {
namespace {

template <auto kRelease>
struct Releaser {
  void operator()(auto* pointer) const { kRelease(pointer); }
};
using DomainHandle = std::unique_ptr<virDomain, Releaser<&virDomainFree>>;
using Allocated = std::unique_ptr<void, Releaser<&::free>>;

[[noreturn]] void fail(std::string_view attempt) {
  throw std::runtime_error(fmt::format("cannot {}: {}", attempt, virGetLastErrorMessage()));
}

std::string take_text(char* text, std::string_view attempt) {
  if (text == nullptr) fail(attempt);
  const Allocated owner(text);
  return text;
}

Domain describe(virDomain* handle) {
  std::array<char, VIR_UUID_STRING_BUFLEN> uuid{};
  int state = 0;
  if (virDomainGetUUIDString(handle, uuid.data()) < 0 || virDomainGetState(handle, &state, nullptr, 0) < 0) {
    fail("examine a VM");
  }
  const auto xml = [handle](unsigned flags) {
    return take_text(virDomainGetXMLDesc(handle, flags), "read a VM's definition");
  };
  const bool running = state != VIR_DOMAIN_SHUTOFF;
  const std::string next_xml = xml(VIR_DOMAIN_XML_INACTIVE | VIR_DOMAIN_XML_SECURE);
  // libvirt deletes a save that it cannot read, and starts the VM cold.
  char* const saved = !running && virDomainHasManagedSaveImage(handle, 0) == 1
                          ? virDomainManagedSaveGetXMLDesc(handle, 0)
                          : nullptr;
  const std::string stopped_xml = saved == nullptr ? next_xml : take_text(saved, "read a VM's save");
  return {.name = virDomainGetName(handle),
          .uuid = uuid.data(),
          .running = running,
          .paused = state == VIR_DOMAIN_PAUSED,
          .saved = saved != nullptr,
          .persistent = virDomainIsPersistent(handle) == 1,
          .xml = running ? xml(0) : stopped_xml,
          .next_xml = next_xml};
}

class Connection final : public Hypervisor {
 public:
  explicit Connection(const char* uri) {
    virSetErrorFunc(nullptr, [](void*, virError*) {});  // Else each error is printed as well as thrown.
    connection_.reset(virConnectOpenAuth(uri, virConnectAuthPtrDefault, 0));
    if (!connection_) fail(fmt::format("reach libvirt at {}", uri));
  }

  Domain domain(const std::string& name) override { return describe(find(name).get()); }

  std::vector<Domain> domains() override {
    virDomain** list = nullptr;
    const int count = virConnectListAllDomains(connection_.get(), &list, 0);
    if (count < 0) fail("list the VMs");
    const Allocated owner(static_cast<void*>(list));
    const std::span listed(list, static_cast<std::size_t>(count));
    const std::vector<DomainHandle> handles(listed.begin(), listed.end());
    std::vector<Domain> result;
    result.reserve(handles.size());
    for (const DomainHandle& handle : handles) {
      try {
        result.push_back(describe(handle.get()));
      } catch (const std::runtime_error&) {
        if (virGetLastErrorCode() != VIR_ERR_NO_DOMAIN) throw;  // A transient VM may have ended meanwhile.
      }
    }
    std::ranges::sort(result, {}, &Domain::name);
    return result;
  }

  std::string capabilities() override {
    return take_text(virConnectGetCapabilities(connection_.get()), "read the host's capabilities");
  }

  void define(const std::string& xml) override {
    if (!DomainHandle(virDomainDefineXML(connection_.get(), xml.c_str()))) fail("change the VM");
  }

  std::string try_start(const std::string& xml) override {
    // libvirt also ends it if this program dies.
    const DomainHandle trial(virDomainCreateXML(connection_.get(), xml.c_str(),
                                                VIR_DOMAIN_START_PAUSED | VIR_DOMAIN_START_AUTODESTROY));
    if (!trial) return virGetLastErrorMessage();
    if (virDomainDestroy(trial.get()) < 0) fail("end the trial VM");
    return "";
  }

  void suspend(const std::string& name) override {
    if (virDomainSuspend(find(name).get()) < 0) fail("pause " + name);
  }

  void resume(const std::string& name) override {
    if (virDomainResume(find(name).get()) < 0) fail("resume " + name);
  }

 private:
  DomainHandle find(const std::string& name) {
    DomainHandle handle(virDomainLookupByName(connection_.get(), name.c_str()));
    if (!handle && virGetLastErrorCode() != VIR_ERR_NO_DOMAIN) fail("look for " + name);
    if (!handle) handle.reset(virDomainLookupByUUIDString(connection_.get(), name.c_str()));
    if (!handle) throw BadInput(fmt::format("libvirt has no VM named {:?}; see `virsh list --all`", name));
    return handle;
  }

  std::unique_ptr<virConnect, Releaser<&virConnectClose>> connection_;
};

}  // namespace
}  // namespace cotime::vm

cotime::vm::Hypervisor* cotime_connect_libvirt(const char* uri) {
  return std::make_unique<cotime::vm::Connection>(uri).release();
}
