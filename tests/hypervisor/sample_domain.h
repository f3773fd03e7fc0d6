// A KVM guest's definition, as libvirt prints it.
#pragma once

#include <fmt/format.h>

#include <string>
#include <vector>

namespace cotime::vm {

struct SampleDomain {
  std::string type = "kvm";
  std::string name = "press";
  std::string uuid = "11111111-2222-3333-4444-555555555555";
  std::string cpu;
  std::string clock;
  std::string devices;
  std::vector<std::string> arguments;  // For QEMU.

  [[nodiscard]] std::string xml() const {
    std::string more;
    for (const std::string& argument : arguments) more += fmt::format("<qemu:arg value='{}'/>", argument);
    return fmt::format(
        "<domain type='{}' "
        "xmlns:qemu='http://libvirt.org/schemas/domain/qemu/1.0'><name>{}</name><uuid>{}</uuid>"
        "<description> two  spaces &amp; a\nline </description><memory "
        "unit='KiB'>1048576</memory><vcpu>4</vcpu>"
        "<cpu mode='host-passthrough'{}<clock offset='utc'{}<devices{}"
        "<qemu:commandline><qemu:arg value='-object'/><qemu:arg value='iothread,id=mine'/>{}"
        "</qemu:commandline></domain>",
        type, name, uuid, rest_of("cpu", cpu), rest_of("clock", clock), rest_of("devices", devices), more);
  }

  static std::string rest_of(const char* element, const std::string& content) {
    return content.empty() ? "/>" : fmt::format(">{}</{}>", content, element);
  }
};

inline std::vector<std::vector<std::string>> arguments_that_undo_the_tsc() {
  return {{"-cpu", "host"},
          {"--cpu", "host,+invtsc"},
          {"-cpu", "host,tsc-frequency=2000000000"},
          {"-cpu", "host,invtsc=on,tsc-frequency=0"},
          {"-cpu", "host,-invtsc,invtsc=on,tsc-frequency=2000000000"},
          {"-cpu", "host,invtsc=on,tsc-frequency=2000000000,invtsc=off"},
          {"-cpu", "host,invtsc=on,tsc-frequency=2000000000", "-cpu", "Penryn"},
          {"-global", "driver=x86_64-cpu,property=tsc,value=off"},
          {"-device", "host-x86_64-cpu,socket-id=1,core-id=0,thread-id=0,invtsc=off"},
          {"-accel", "tcg"},
          {"-M", "accel=kvm:tcg"},
          {"-readconfig", "/etc/press.cfg"}};
}

}  // namespace cotime::vm
