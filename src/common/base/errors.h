// The failures that end a program, and the exit code of each.
#pragma once

#include <cerrno>
#include <cstdio>
#include <exception>
#include <stdexcept>
#include <string>
#include <system_error>

namespace cotime {

constexpr int kExitFine = 0;
constexpr int kExitCheckFailed = 1;
constexpr int kExitBadInput = 2;
constexpr int kExitCannotRun = 3;

// Wrong usage, or a bad scenario, configuration or region. Any other exception means "could not run".
struct BadInput : std::runtime_error {
  using std::runtime_error::runtime_error;
};

[[noreturn]] inline void throw_errno(const std::string& what) {
  throw std::system_error(errno, std::generic_category(), what);
}

// Retries an opening at a program's start. A file that is lost while it is being opened can fail that in many
// ways, but only a lasting fault fails it again.
template <class Open>
auto despite_lost_files(Open open) {
  constexpr int kTries = 3;
  for (int tried = 1;; ++tried) {
    try {
      return open();
    } catch (const std::runtime_error&) {
      if (tried == kTries) throw;
    }
  }
}

// Runs a program's body, and turns an exception into one line on stderr and its exit code.
template <class Body>
int exit_code_of(const char* program, Body body) noexcept {
  try {
    return body();
  } catch (const std::exception& error) {
    static_cast<void>(std::fprintf(stderr, "%s: %s\n", program, error.what()));
    return dynamic_cast<const BadInput*>(&error) != nullptr ? kExitBadInput : kExitCannotRun;
  }
}

}  // namespace cotime
