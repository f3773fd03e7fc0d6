// Numbers in a VM's definition, in every spelling that libvirt takes. Each throws BadInput for any other.
#pragma once

#include <cstdint>
#include <pugixml.hpp>
#include <string_view>

namespace cotime::vm {

// `owner` is the element that has the text, for the message.
[[nodiscard]] std::int64_t whole_number(pugi::xml_node owner, std::string_view text);

// An amount of memory, in the owner's `unit`. It is rounded up.
[[nodiscard]] std::int64_t kibibytes(pugi::xml_node owner, std::string_view text);

}  // namespace cotime::vm
