// The clock page as a file: making it, mapping it, and finding its successor.
#pragma once

#include <filesystem>

#include "clock/mapped_inputs.h"
#include "clock/page.h"
#include "platform/mapping.h"

namespace cotime::clock {

// Maps a page of this version and boot. Throws std::system_error: EINVAL if the file is no clock page,
// EPROTO if it has another version, ESTALE if it is from another boot.
[[nodiscard]] platform::Mapping map_page(const std::filesystem::path& path, platform::Access access);

// For the agent: the page that an earlier one left, if its models are in terms of this boot's counter, or
// else a new one.
[[nodiscard]] platform::Mapping take_page(const std::filesystem::path& path, const Sources& sources);

// For the agent: if the page is of version 1, ends the bounds of the applications that still read it.
void void_earlier_page(const std::filesystem::path& path);

// For the agent: copies `page` to `path`, which no longer names it, and maps the copy in its place. Returns a
// second mapping of the copy.
[[nodiscard]] platform::Mapping move_page(Page& page, const std::filesystem::path& path);

// True if `path` names another file than `page`, or none.
[[nodiscard]] bool is_orphan(const Page& page, const char* path) noexcept;

// Maps the page at `path` in place of `page`, if it is a set clock on the same counter. Other threads see the
// old page or the new. It does not allocate.
bool map_successor(const Page& page, const char* path) noexcept;

// The file beside the page whose name ends in `suffix`.
[[nodiscard]] std::filesystem::path beside(const std::filesystem::path& page, const char* suffix);

}  // namespace cotime::clock
