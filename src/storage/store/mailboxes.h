// How an agent and the daemon keep the second copy, through the private region.
//
// Each side states what it has, and writes that again whenever its mailbox says otherwise. So there are no
// messages to lose: a restart, a new region or a scribble only costs time.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>

#include "protocol/transport/checksummed.h"
#include "protocol/transport/layout.h"
#include "storage/store/local_store.h"
#include "storage/store/record.h"

namespace cotime::store {

// The agent's. Any bit pattern may come from a hostile guest.
struct Offer {
  std::uint64_t ticket = 0;           // Changes with the record.
  std::uint64_t guest = 0;            // Who asks. The daemon shows a record only to the guest that made it.
  std::uint64_t durable_version = 0;  // A copy older than this has lost something.
  Record record;                      // To be kept, if there is one.
  std::uint64_t host = 0;             // Where the guest is.
  Record measured_here;               // Likewise to be kept, if `record` is from another host.

  friend bool operator==(const Offer&, const Offer&) = default;
};

// The daemon's.
struct Receipt {
  std::uint64_t ticket = 0;  // Of the offer that it answers.
  std::uint64_t guest = 0;
  Health health = Health::kFine;       // If it is fine, the records are flushed.
  std::uint64_t repaired_version = 0;  // The last that the host's disk had lost, or 0.
  Record record;
  Record measured_here;  // If `record` is from another host than the offer's.

  friend bool operator==(const Receipt&, const Receipt&) = default;
};

template <class T>
class Mailbox {
 public:
  explicit Mailbox(transport::Checksummed<T>& slot) : slot_(slot) {}

  [[nodiscard]] std::optional<T> read() const { return slot_.load().value(); }

  // Unless it is there already.
  void post(const T& value) const {
    const std::optional<T> there = read();
    if (there != value || !identical(there->record, value.record) ||
        !identical(there->measured_here, value.measured_here))
      slot_.write(value);
  }

 private:
  transport::Checksummed<T>& slot_;
};

struct Mailboxes {
  // Not spare: the programs of 0.8.0 write here.
  transport::Checksummed<std::array<std::byte, 72>> unused_by_guest;
  transport::Checksummed<std::array<std::byte, 80>> unused_by_host;
  transport::Checksummed<Offer> offered;
  transport::Checksummed<Receipt> received;

  [[nodiscard]] Mailbox<Offer> offer() { return Mailbox{offered}; }
  [[nodiscard]] Mailbox<Receipt> receipt() { return Mailbox{received}; }
};

[[nodiscard]] inline Mailboxes& mailboxes_of(transport::GuestRegion& region) {
  static_assert(sizeof(Mailboxes) <= sizeof region.calibration);
  return *reinterpret_cast<Mailboxes*>(region.calibration.data());
}

}  // namespace cotime::store
