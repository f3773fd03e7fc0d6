// Which programs libcotime-run.so can serve, and how it gets into them.
#pragma once

#include <string>

namespace cotime::cli {

// Throws BadInput if the program cannot be found, or if the library could not be loaded into it or would not
// reach its calls.
void require_reachable(const std::string& program);

// Names the library in this process's environment, after those that are preloaded already, which may insist
// on being first.
void add_preload();

}  // namespace cotime::cli
