#include "common/platform/pluggable.h"

#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdint>
#include <cstdlib>

#include "common/platform/lost_pages.h"

namespace cotime::platform {
namespace {

struct Pluggable {
  std::atomic<bool> taken;
  std::atomic<void*> start;  // Set once the fields below are.
  std::atomic<bool> dropped;
  std::size_t size;
  std::uint64_t first_word;
  ino_t inode;
  std::array<char, 256> path;
};

// An agent has three, and as many again while it changes to new ones.
std::array<Pluggable, 32> pluggables;
std::atomic<int> pluggables_noted;
std::atomic<int> pluggables_in_use;  // Calls of drop_unplugged() that are under way.

std::uint64_t first_word_at(const void* start) {
  return static_cast<const std::atomic<std::uint64_t>*>(start)->load();
}

ino_t inode_at(const char* path) {
  struct stat facts{};
  return ::stat(path, &facts) == 0 ? facts.st_ino : 0;
}

// The magic number spares a device that is still there the system call. The file spares one whose header a
// neighbour has written over.
bool is_unplugged(const Pluggable& device, const void* start) {
  return first_word_at(start) != device.first_word &&
         (device.inode == 0 || inode_at(device.path.data()) != device.inode);
}

}  // namespace

bool note_pluggable(void* start, std::size_t size, std::string_view path) noexcept {
  if (!path.ends_with("/resource2")) return true;
  for (Pluggable& device : pluggables) {
    if (path.size() >= device.path.size() || device.taken.exchange(true)) continue;
    *std::ranges::copy(path, device.path.begin()).out = '\0';
    device.size = size;
    device.inode = inode_at(device.path.data());
    device.first_word = first_word_at(start);
    device.dropped = false;
    device.start = start;
    ++pluggables_noted;
    return true;
  }
  return false;
}

void forget_pluggable(const void* start) noexcept {
  if (!has_pluggable()) return;
  for (Pluggable& device : pluggables) {
    if (device.start != start) continue;
    device.start = nullptr;
    while (pluggables_in_use != 0) ::usleep(100);
    --pluggables_noted;
    device.taken = false;
  }
}

bool has_pluggable() noexcept { return pluggables_noted != 0; }

void drop_unplugged() noexcept {
  ++pluggables_in_use;
  for (Pluggable& device : pluggables) {
    void* const start = device.start;
    if (start == nullptr || device.dropped || !is_unplugged(device, start)) continue;
    if (!map_zeros_over(start, device.size)) std::abort();  // The next store would be to another's memory.
    device.dropped = true;
  }
  --pluggables_in_use;
}

}  // namespace cotime::platform
