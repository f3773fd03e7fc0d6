// A VM's definition in a file, as `virsh create` takes it. The path "-" is standard input, and output.
#pragma once

#include <filesystem>

#include "hypervisor/definition.h"

namespace cotime::vm {

// Throws BadInput if it cannot be read, or is no definition.
[[nodiscard]] Definition read_definition(const std::filesystem::path& file);

// Nobody sees half of the new text. The file keeps its owner and mode, and a link to it stays one.
void write_definition(const std::filesystem::path& file, const Definition& definition);

}  // namespace cotime::vm
