// What an agent knows of its two copies, and which record both should hold. It does no I/O.
//
// An acknowledged record is in both copies, and at most one of them has since lost it. So once both have
// been heard, the newer of the two is at least as new as anything acknowledged.
//
// A draft is flushed twice: as tentative, and once both copies have that, as confirmed. So whoever has read
// either copy knows the date of any draft that was confirmed, and can outrank it whatever the clock says.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "storage/store/local_store.h"
#include "storage/store/mailboxes.h"

namespace cotime::store {

class Reconciler {
 public:
  // Tickets count up from `first_ticket`, which must be far from any earlier agent's.
  Reconciler(std::uint64_t guest, std::uint64_t first_ticket)
      : guest_(guest), first_ticket_(first_ticket), ticket_(first_ticket) {}

  // `earlier` is what the agent before this one left in the mailbox. It tells a draft whose save had failed
  // from a durable record.
  void locate(std::uint64_t region, std::uint64_t host, const std::optional<Offer>& earlier = {});
  void observe_own_disk(const Ledger& ledger, const std::optional<SyncResult>& result);
  void note_own_disk_unread(bool unread) { own_unread_ = unread; }  // Its ledger is then empty.

  // The receipt in the mailbox. One left for an earlier agent counts only while the daemon is silent.
  void observe_host(const Receipt& receipt, bool daemon_silent);

  // Makes the next version the newest record. Requires heard_both().
  Record draft(const Calibration& calibration, Date now);

  [[nodiscard]] Offer offer() const;
  [[nodiscard]] std::vector<Record> for_own_disk() const;
  [[nodiscard]] bool located() const { return place_.has_value(); }
  [[nodiscard]] bool heard_both() const { return place_ && own_result_ && receipt_; }
  [[nodiscard]] const Record& newest() const { return newest_; }
  // Like newest(), but a draft counts only once both copies have it.
  [[nodiscard]] const Record& durable() const;
  [[nodiscard]] bool in_both(const Record& record) const;  // And confirmed there.

  // The newest record that was measured on this host. None until the place is known.
  [[nodiscard]] std::optional<Record> starting_guess() const;

  // In words: "ok", "behind", "full", "failing" or "unknown".
  [[nodiscard]] std::string own_copy() const;
  [[nodiscard]] std::string host_copy() const;

  // Why the host could not flush the newest record, if it has tried.
  [[nodiscard]] std::optional<std::string> host_failure() const;

  // What was found wrong and put right since the last call.
  [[nodiscard]] std::vector<std::string> take_notes();

 private:
  struct Place {
    std::uint64_t region;
    std::uint64_t host;
  };

  [[nodiscard]] Record own_record() const;
  [[nodiscard]] bool both_hold(const Record& record) const;
  [[nodiscard]] bool is_ours(const Record& record) const;
  [[nodiscard]] Record also_wanted() const;
  void note_if_from_here(const Record& record);
  // True if it has changed the newest record.
  bool learn(const Record& record, bool wins_tie);
  void reconcile();

  std::uint64_t guest_;
  std::uint64_t first_ticket_;
  std::uint64_t ticket_;
  std::optional<Place> place_;
  std::optional<Ledger> own_;
  std::optional<SyncResult> own_result_;
  std::optional<Receipt> receipt_;
  Record from_here_;  // The newest that a disk or a receipt has shown, of those measured on this host.
  Record newest_;
  Record durable_;
  std::vector<Record> drafts_;  // Since both copies last had the newest record.
  bool own_unread_ = false;
  bool has_drafted_ = false;
  Offer earlier_offer_;
  Record left_in_region_;  // By an earlier agent, as durable.
  std::vector<std::string> notes_;
};

}  // namespace cotime::store
