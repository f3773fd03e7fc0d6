// What the library opens as a process starts, and how it passes a call on to the C library.
#pragma once

#include <cotime.h>
#include <dlfcn.h>

#include <atomic>

#include "run/ledger.h"

namespace cotime::run {

struct Session {
  Ledger* ledger;       // Null before the start, and outside a run. Every call then passes through.
  cotime_clock* clock;  // Null if it could not be opened. No loop is then moved.
  cotime_cycle* cycle;  // Only to read UTC or TAI as a cycle does. Null on the reference.
};

extern constinit Session session;

// Needs no lock and no constructor, since an allocator may call before the library has started.
template <class Function>
Function* next_definition(std::atomic<Function*>& known, const char* name) {
  Function* found = known.load(std::memory_order_relaxed);
  if (found == nullptr) known = found = reinterpret_cast<Function*>(::dlsym(RTLD_NEXT, name));
  return found;
}

}  // namespace cotime::run

#pragma GCC diagnostic ignored "-Wignored-attributes"  // Those of the C library's declarations.

// The function that this library's own of that name hides.
#define COTIME_NEXT(name)                                  \
  ([] {                                                    \
    static constinit std::atomic<decltype(&::name)> known; \
    return ::cotime::run::next_definition(known, #name);   \
  }())

#define COTIME_REPLACES extern "C" [[gnu::visibility("default")]]
