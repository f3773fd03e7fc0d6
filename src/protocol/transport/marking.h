// Raising a guest's marker on the host, with or without a daemon.
#pragma once

#include <cstdint>

#include "protocol/records/marking.h"
#include "protocol/transport/deadline_store.h"

namespace cotime::transport {

struct Raised {
  std::uint64_t marks = 0;  // So far.
  bool dated = false;
};

// For a guest whose counter freezes or jumps, before it runs again. `date` gives the host's time. It is
// called once every reader can see the marker, so no earlier reading was taken after that time.
//
// Hold the FolderLock meanwhile. A second process can spoil this marker's date, until it raises its own
// again.
template <class Date>
Raised raise_marker(records::HostStatus& host_status, Date date) {
  // Readers of a running guest wait several times as long for a date, and then run on past it. So a date that
  // is held up is dropped, and another marker takes the place of its own.
  constexpr Nanos kDateKeepsFor = std::chrono::milliseconds{10};
  // A guest that keeps writing over its signal must not keep its neighbours from being marked.
  constexpr int kAttempts = 100;
  for (int attempts = 0; attempts < kAttempts; ++attempts) {
    const Nanos deadline = read_clock(CLOCK_MONOTONIC) + kDateKeepsFor;
    const DeadlineStore attempt(kDateKeepsFor);
    records::Dated given;
    const std::uint64_t marker = host_status.begin_marker([&] { return given = date(); });
    for (DeadlineStore::watch(); read_clock(CLOCK_MONOTONIC) < deadline; DeadlineStore::watch()) {
      const records::Signal signal = host_status.signal();
      if (signal.marker() != marker) break;  // Our date may have been stored over the later marker's.
      if (DeadlineStore::commit(host_status.signal_word, signal.word,
                                signal.word & ~records::Signal::kMarking))
        return {host_status.marker.fetch_add(1) + 1, given.timescale != 0};
    }
  }
  return {host_status.marker.fetch_add(1) + 1, false};
}

// Dates the marker by the reference that the region was last served from.
inline Raised raise_marker(records::HostStatus& host_status) {
  // Opened beforehand, since a running guest's readers wait for the date.
  const records::ServedReference reference(host_status);
  return raise_marker(host_status, [&] { return reference.now(); });
}

}  // namespace cotime::transport
