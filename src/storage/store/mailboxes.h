// How an agent and the daemon keep the second copy, through the private region.
//
// Each side states what it has, and writes that again whenever its mailbox says otherwise. So there are no
// messages to lose: a restart, a new region or a scribble only costs time.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <cstring>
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

// Only the whole value is read. A program of 0.7.0 accepts it only beside a copy of its start, which ends
// before the record's date, so that copy is still written.
template <class T>
class Mailbox {
 public:
  using Start = std::array<std::byte, offsetof(T, record) + offsetof(Record, drafted)>;

  Mailbox(transport::Checksummed<Start>& start, transport::Checksummed<T>& whole)
      : start_(start), whole_(whole) {}

  [[nodiscard]] std::optional<T> read() const { return whole_.load().value(); }

  // Unless it is there already. The start is cleared first, since 0.7.0 would take one that stands beside
  // another's whole for a record with no date.
  void post(const T& value) const {
    const std::optional<T> whole = read();
    if (start_.load().value() == start_of(value) && whole == value &&
        identical(whole->record, value.record) && identical(whole->measured_here, value.measured_here))
      return;
    start_.store({});
    whole_.write(value);
    start_.write(start_of(value));
  }

 private:
  [[nodiscard]] static Start start_of(const T& value) {
    Start start{};
    std::memcpy(start.data(), &value, start.size());
    return start;
  }

  transport::Checksummed<Start>& start_;
  transport::Checksummed<T>& whole_;
};

struct Mailboxes {
  transport::Checksummed<Mailbox<Offer>::Start> start_of_offer;
  transport::Checksummed<Mailbox<Receipt>::Start> start_of_receipt;
  transport::Checksummed<Offer> whole_offer;
  transport::Checksummed<Receipt> whole_receipt;

  [[nodiscard]] Mailbox<Offer> offer() { return {start_of_offer, whole_offer}; }
  [[nodiscard]] Mailbox<Receipt> receipt() { return {start_of_receipt, whole_receipt}; }
};
static_assert(sizeof(Mailbox<Offer>::Start) == 72 && sizeof(Mailbox<Receipt>::Start) == 80);

[[nodiscard]] inline Mailboxes& mailboxes_of(transport::GuestRegion& region) {
  static_assert(sizeof(Mailboxes) <= sizeof region.calibration);
  return *reinterpret_cast<Mailboxes*>(region.calibration.data());
}

}  // namespace cotime::store
