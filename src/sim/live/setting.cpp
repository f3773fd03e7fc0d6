#include "sim/live/setting.h"

#include <stdexcept>

namespace cotime::sim {

Programs Programs::beside_this_one() {
  const auto folder = std::filesystem::read_symlink("/proc/self/exe").parent_path();
  const auto existing = [&](const std::filesystem::path& relative) {
    auto path = (folder / relative).lexically_normal();
    if (!std::filesystem::exists(path)) throw std::runtime_error(path.string() + " is not installed");
    return path;
  };
  return {.daemon = existing("../../bin/cotime-host"),
          .agent = existing("../../bin/cotime-guest"),
          .tool = existing("../../bin/cotime"),
          .injector = existing("cotime-injector.so"),
          .tai = existing("cotime-tai.so")};
}

}  // namespace cotime::sim
