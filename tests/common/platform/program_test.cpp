#include "common/platform/program.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>

#include "common/base/errors.h"

namespace cotime::platform {
namespace {

int use_a_library_that_must_not_be_shut_down() { return std::atexit(std::abort) == 0 ? 7 : 0; }

int print_and_refuse() {
  ::dup2(STDERR_FILENO, STDOUT_FILENO);
  static_cast<void>(std::fputs("half a line", stdout));
  throw BadInput("refused");
}

TEST(ProgramDeathTest, ShutsNoLibraryDownUnderADetachedThread) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(run_program("test", use_a_library_that_must_not_be_shut_down), testing::ExitedWithCode(7), "");
}

TEST(ProgramDeathTest, KeepsWhatWasPrintedBeforeAFailure) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(run_program("test", print_and_refuse), testing::ExitedWithCode(kExitBadInput), "half a line");
}

}  // namespace
}  // namespace cotime::platform
