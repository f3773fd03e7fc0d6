// Small files that are read and replaced whole. Both calls throw std::system_error.
#pragma once

#include <functional>
#include <string>

#include "common/platform/descriptor.h"

namespace cotime::platform {

// Reads to the end, or until it has `most` bytes. `name` is for the message.
[[nodiscard]] std::string read_up_to(const Descriptor& file, std::size_t most, const std::string& name);

// Writes a draft beside `path` and renames it, so that nobody sees half of the bytes. The folder is held
// meanwhile, and no link in it is followed. `finish` gets the written draft, to flush it or give it an owner.
// It returns false, with errno set, if it fails. The old file then stays, and so it does after any failure.
void replace_file(const std::filesystem::path& path, std::string_view bytes, mode_t mode,
                  const std::function<bool(int draft)>& finish = {});

}  // namespace cotime::platform
