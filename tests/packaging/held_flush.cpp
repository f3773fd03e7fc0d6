// Preloaded into QEMU, it makes a disk slow. A flush of FILE waits for as long as FILE.hold exists, and
// creates FILE.held to say so.
#include <sys/syscall.h>
#include <unistd.h>

#include <chrono>
#include <filesystem>
#include <fstream>
#include <string>
#include <thread>

namespace {

int flush_once_let_go(int descriptor) {
  std::error_code no_file;
  const std::string file =
      std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(descriptor), no_file);
  while (std::filesystem::exists(file + ".hold", no_file)) {
    std::ofstream(file + ".held").close();
    std::this_thread::sleep_for(std::chrono::milliseconds{50});
  }
  return static_cast<int>(::syscall(SYS_fsync, descriptor));
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name): the C library's names are reserved.
extern "C" [[gnu::visibility("default")]] int fsync(int descriptor) { return flush_once_let_go(descriptor); }
extern "C" [[gnu::visibility("default")]] int fdatasync(int descriptor) {
  return flush_once_let_go(descriptor);
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
