// What a definition says to QEMU past libvirt. It comes last on the command line, so it can undo what libvirt
// is asked for.
#pragma once

#include <cstdint>
#include <initializer_list>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "hypervisor/definition.h"

namespace cotime::vm {

struct QemuOption {
  std::string name;   // With one dash, though QEMU also takes two.
  std::string value;  // The next argument, whether or not the option takes one.

  [[nodiscard]] bool is(std::initializer_list<std::string_view> names) const;
  [[nodiscard]] bool mentions(std::initializer_list<std::string_view> words) const;
  // Of a list such as "host,+invtsc,tsc-frequency=2G". A later one wins, but a minus wins over all.
  [[nodiscard]] std::map<std::string, std::string> properties() const;
};

[[nodiscard]] bool is_on(std::string_view value);

[[nodiscard]] std::vector<QemuOption> options_in(const std::vector<std::string>& arguments);

// Throws BadInput if QEMU would read settings that the definition does not show.
void require_no_hidden_options(const Definition& definition);

// Throws BadInput if a KVM guest's arguments take away invtsc, the fixed frequency, or KVM itself.
void require_tsc_as_defined(const Definition& definition);

// The same, and also if the elements that `attach` added for those two have been edited away.
void require_tsc_as_attached(const Definition& definition);

// The TSC frequency that libvirt gives QEMU. 0 if there is none, or if a `-cpu` of the VM's own replaces it.
[[nodiscard]] std::int64_t certain_tsc_hz(const Definition& definition);

}  // namespace cotime::vm
