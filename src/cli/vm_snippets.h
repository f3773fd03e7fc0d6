// What a QEMU that libvirt does not manage must be told, so that its VM gets the regions.
#pragma once

#include <string>
#include <vector>

#include "vm/definition.h"

namespace cotime::cli {

[[nodiscard]] std::vector<std::string> qemu_arguments(const vm::Devices& devices);

// Options and their values in pairs, a pair a line, quoted for a shell.
[[nodiscard]] std::string as_shell_lines(const std::vector<std::string>& arguments);

}  // namespace cotime::cli
