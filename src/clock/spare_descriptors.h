// For a process that has no descriptor to spare, and must map a file all the same.
#pragma once

namespace cotime::clock {

// Calls `work` in a child that shares this process's memory, and so its mappings, but has an empty table of
// descriptors. The caller is suspended meanwhile, as in posix_spawn, and gets no SIGCHLD. Does nothing if no
// child can be made. A signal handler may call it.
void with_spare_descriptors(void (*work)(void*), void* argument) noexcept;

template <class Work>
void with_spare_descriptors(Work work) noexcept {
  with_spare_descriptors([](void* erased) { (*static_cast<Work*>(erased))(); }, &work);
}

}  // namespace cotime::clock
