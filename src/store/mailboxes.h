// How an agent and the daemon keep the second copy, through the private region.
//
// Each side states what it has, and writes that again whenever its mailbox says otherwise. So there are no
// messages to lose: a restart, a new region or a scribble only costs time.
#pragma once

#include <cstdint>

#include "store/local_store.h"
#include "store/record.h"
#include "transport/checksummed.h"
#include "transport/layout.h"

namespace cotime::store {

// The agent's. Any bit pattern may come from a hostile guest.
struct Offer {
  std::uint64_t ticket = 0;           // Changes with the record.
  std::uint64_t guest = 0;            // Who asks. The daemon shows a record only to the guest that made it.
  std::uint64_t durable_version = 0;  // A copy older than this has lost something.
  Record record;                      // To be kept, if there is one.

  friend bool operator==(const Offer&, const Offer&) = default;
};

// The daemon's.
struct Receipt {
  std::uint64_t ticket = 0;  // Of the offer that it answers.
  std::uint64_t guest = 0;
  Health health = Health::kFine;       // If it is fine, `record` is flushed.
  std::uint64_t repaired_version = 0;  // The last that the host's disk had lost, or 0.
  Record record;

  friend bool operator==(const Receipt&, const Receipt&) = default;
};

struct Mailboxes {
  transport::Checksummed<Offer> offer;
  transport::Checksummed<Receipt> receipt;
};

[[nodiscard]] inline Mailboxes& mailboxes_of(transport::GuestRegion& region) {
  static_assert(sizeof(Mailboxes) <= sizeof region.calibration);
  return *reinterpret_cast<Mailboxes*>(region.calibration.data());
}

template <class T>
void post(transport::Checksummed<T>& mailbox, const T& value) {
  if (mailbox.load().value() != value) mailbox.write(value);
}

}  // namespace cotime::store
