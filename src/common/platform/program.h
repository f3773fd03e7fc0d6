// How a program is started, what it does about the state that it inherits, and how it ends.
#pragma once

#include <sys/types.h>

#include <functional>
#include <string>
#include <vector>

namespace cotime::platform {

// Runs the command in a child, which first calls `prepare`. The kernel kills it when the calling thread ends.
[[nodiscard]] pid_t start_program(std::vector<std::string> command, const std::function<void()>& prepare);

// For main(). As exit_code_of(), but no file that `body` opens becomes a standard descriptor, and output that
// cannot be written is a failure. It then ends the process with that code. No library is shut down first,
// since a detached thread may still be inside it.
[[noreturn]] void run_program(const char* program, const std::function<int()>& body) noexcept;

// For a program all of whose files are its own: only its user may write them, and others may read those that
// are not made private.
void ignore_inherited_umask();

}  // namespace cotime::platform
