// Numbers that nobody can guess, from the kernel.
#pragma once

#include <cstdint>
#include <cstdlib>

namespace cotime {

[[nodiscard]] inline std::uint64_t random_word() {
  std::uint64_t word = 0;
  ::arc4random_buf(&word, sizeof word);
  return word;
}

}  // namespace cotime
