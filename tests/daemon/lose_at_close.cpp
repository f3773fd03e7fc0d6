// Preloaded, it removes the folder $LOSE just after the main thread's close number $LOSE_AT, and says so.
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <filesystem>
#include <string>

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" [[gnu::visibility("default")]] int close(int file) {
  static int closed = 0;
  const auto result = static_cast<int>(::syscall(SYS_close, file));
  const char* const folder = std::getenv("LOSE");
  const char* const at = std::getenv("LOSE_AT");
  if (folder == nullptr || at == nullptr || ::gettid() != ::getpid() || ++closed != std::stoi(at))
    return result;
  std::error_code raced;
  std::filesystem::remove_all(folder, raced);
  static_cast<void>(std::fputs("the folder is gone\n", stderr));
  return result;
}
