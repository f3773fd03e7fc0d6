// Shows a page in the terminal, and takes the user's keys.
#pragma once

#include <chrono>
#include <vector>

#include "tools/cli/top/page.h"

namespace cotime::top {

// The terminal is as it was again after the destructor, and after SIGINT or SIGTERM.
class Screen {
 public:
  Screen();  // Throws if $TERM names no terminal that can be drawn on.
  Screen(const Screen&) = delete;
  Screen& operator=(const Screen&) = delete;
  ~Screen();

  void draw(const std::vector<Host>& hosts);

  enum class Wish : std::uint8_t { kNothing, kRedraw, kQuit };
  [[nodiscard]] Wish wait_for_key(std::chrono::milliseconds longest);

 private:
  View view_;
  std::ptrdiff_t first_row_ = 0;  // draw() brings it within the page.
  std::ptrdiff_t shown_rows_ = 1;
};

}  // namespace cotime::top
