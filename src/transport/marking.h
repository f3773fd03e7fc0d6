// Raising a guest's marker on the host, with or without a daemon.
#pragma once

#include <cstdint>

#include "records/marking.h"
#include "transport/prompt_store.h"

namespace cotime::transport {

// For a guest whose counter freezes or jumps, before it runs again. `date` gives the host's time. It is
// called once every reader can see the marker, so no earlier reading was taken after that time. Returns the
// number of marks so far.
template <class Date>
std::uint64_t raise_marker(records::HostStatus& host_status, Date date) {
  // Readers of a running guest wait several times as long for a date, and then run on past it. So a date that
  // is held up is dropped, and another marker takes the place of its own.
  constexpr Nanos kDateKeepsFor = std::chrono::milliseconds{10};
  for (;;) {
    const Nanos deadline = read_clock(CLOCK_MONOTONIC) + kDateKeepsFor;
    const PromptStore attempt(kDateKeepsFor);
    const std::uint64_t marker = host_status.begin_marker(date);
    for (PromptStore::watch(); read_clock(CLOCK_MONOTONIC) < deadline; PromptStore::watch()) {
      const records::Signal signal = host_status.signal();
      if (signal.marker() != marker ||  // Another process has raised a later one.
          PromptStore::commit(host_status.signal_word, signal.word, signal.word & ~records::Signal::kMarking))
        return host_status.marker.fetch_add(1) + 1;
    }
  }
}

// Dates the marker by the reference that the region was last served from.
inline std::uint64_t raise_marker(records::HostStatus& host_status) {
  // Opened beforehand, since a running guest's readers wait for the date.
  const records::ServedReference reference(host_status);
  return raise_marker(host_status, [&] { return reference.now(); });
}

}  // namespace cotime::transport
