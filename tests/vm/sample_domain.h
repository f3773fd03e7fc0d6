// A KVM guest's definition, as libvirt prints it.
#pragma once

#include <fmt/format.h>

#include <string>

namespace cotime::vm {

struct SampleDomain {
  std::string type = "kvm";
  std::string name = "press";
  std::string uuid = "11111111-2222-3333-4444-555555555555";
  std::string cpu;
  std::string clock;
  std::string devices;

  [[nodiscard]] std::string xml() const {
    return fmt::format(
        "<domain type='{}' "
        "xmlns:qemu='http://libvirt.org/schemas/domain/qemu/1.0'><name>{}</name><uuid>{}</uuid>"
        "<description> two  spaces &amp; a\nline </description><memory "
        "unit='KiB'>1048576</memory><vcpu>4</vcpu>"
        "<cpu mode='host-passthrough'{}<clock offset='utc'{}<devices{}"
        "<qemu:commandline><qemu:arg value='-object'/><qemu:arg value='iothread,id=mine'/></qemu:commandline>"
        "</domain>",
        type, name, uuid, rest_of("cpu", cpu), rest_of("clock", clock), rest_of("devices", devices));
  }

  static std::string rest_of(const char* element, const std::string& content) {
    return content.empty() ? "/>" : fmt::format(">{}</{}>", content, element);
  }
};

}  // namespace cotime::vm
