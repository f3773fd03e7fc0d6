// A counter file, for the programs. libcotime maps one without throwing.
#pragma once

#include "common/base/errors.h"
#include "common/platform/counter.h"
#include "common/platform/mapping.h"

namespace cotime::platform {

// Throws BadInput unless it is a whole counter file.
[[nodiscard]] inline Mapping map_counter_file(const std::filesystem::path& path) {
  Mapping file(path, Access::kRead);
  if (!file.as<const CounterHeader>().fills(file.size()))
    throw BadInput(path.string() + " is not a whole counter file");
  return file;
}

}  // namespace cotime::platform
