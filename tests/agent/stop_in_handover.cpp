// Preloaded into an agent. Once the file $STOP_IN_HANDOVER appears, it stops the agent as a new page takes
// its name. That thread then stays behind for many rounds of the timing thread.
#include <fcntl.h>
#include <unistd.h>

#include <chrono>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <string_view>
#include <thread>

extern "C" [[gnu::visibility("default")]] int stop_and_rename(const char* from,
                                                              const char* to) __asm__("rename");

int stop_and_rename(const char* from, const char* to) {
  const char* trigger = ::secure_getenv("STOP_IN_HANDOVER");
  if (trigger != nullptr && std::string_view{from}.ends_with(".next") && ::unlink(trigger) == 0) {
    static_cast<void>(std::raise(SIGSTOP));
    std::this_thread::sleep_for(std::chrono::milliseconds{500});
  }
  return ::renameat(AT_FDCWD, from, AT_FDCWD, to);
}
