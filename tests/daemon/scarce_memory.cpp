// Preloaded, it refuses to map any file for as long as the file $SCARCE_WHILE exists.
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" [[gnu::visibility("default")]] void* mmap(void* place, std::size_t size, int protection, int flags,
                                                     int file, off_t offset) noexcept {
  const char* const scarce = std::getenv("SCARCE_WHILE");
  if (file >= 0 && scarce != nullptr && ::access(scarce, F_OK) == 0) {
    errno = ENOMEM;
    return MAP_FAILED;
  }
  // NOLINTNEXTLINE(performance-no-int-to-ptr)
  return reinterpret_cast<void*>(::syscall(SYS_mmap, place, size, protection, flags, file, offset));
}
