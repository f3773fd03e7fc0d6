// Tests of the open bugs and the proved limits. Each is named after its file in journal/bugs.
#pragma once

#include <gtest/gtest.h>

#include <iostream>
#include <string_view>

namespace cotime {

// An expected failure: `promise_held` must be false for as long as the bug is open. The test's other
// assertions count as usual. A fix replaces the call with a plain assertion.
inline void known_bug(std::string_view name, bool promise_held) {
  EXPECT_FALSE(promise_held) << "the known bug " << name << " no longer shows";
  if (!promise_held) std::cout << "XFAIL known bug: " << name << '\n';
}

}  // namespace cotime
