// What each cause in the event logs and the metrics means, and what to do about it.
#pragma once

#include <span>
#include <string_view>

namespace cotime::cli {

struct Advice {
  std::string_view cause;
  std::string_view meaning;
  std::string_view fix;  // Empty if nothing went wrong.
};

// A cause that this release does not know has no meaning and no fix.
[[nodiscard]] Advice advice_in(std::span<const Advice> table, std::string_view cause);
[[nodiscard]] Advice advice_for(std::string_view cause);

}  // namespace cotime::cli
