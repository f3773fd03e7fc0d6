#include "library/run/replaced.h"

#include <dlfcn.h>

#include <atomic>

namespace cotime::run {

// Needs no lock and no constructor, since an allocator may call before the library has started.
void* next_definition(std::size_t place) {
  static constinit std::array<std::atomic<void*>, kPassedOn.size()> known;
  if (void* const found = known[place].load(std::memory_order_relaxed)) return found;
  for (std::size_t each = 0; each < known.size(); ++each) {
    known[each] = ::dlsym(RTLD_NEXT, kPassedOn[each].begin());
  }
  return known[place];
}

}  // namespace cotime::run
