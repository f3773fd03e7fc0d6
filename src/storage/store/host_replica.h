// The host's side of the second copy: takes every guest's offer, flushes them together, and answers.
//
// A guest can name only the records of its own region, and has a budget of flushes.
#pragma once

#include <chrono>
#include <cstdint>
#include <filesystem>
#include <map>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "storage/store/local_store.h"
#include "storage/store/mailboxes.h"

namespace cotime::store {

struct Tenant {
  std::string_view name;
  std::uint64_t region;  // As the daemon knows it, never as the guest says.
  Mailboxes* mailboxes;
};

class HostReplica {
 public:
  using Time = std::chrono::steady_clock::time_point;

  static constexpr std::chrono::milliseconds kPollPeriod{50};
  static constexpr std::chrono::milliseconds kIdlePollPeriod{250};

  // One guest may ask for kBurst flushes at once, and then one in each kSpacing. A save takes two.
  static constexpr int kBurst = 200;
  static constexpr std::chrono::milliseconds kSpacing{125};

  explicit HostReplica(const std::filesystem::path& folder) : local_(folder) {}

  // One pass over the mailboxes. It waits for the disk if there is something to flush.
  void serve(std::span<const Tenant> tenants, Time now);

  [[nodiscard]] const SyncResult& last_result() const { return result_; }

  // How soon to call serve() again. One offer is usually followed by another, which somebody is waiting for.
  [[nodiscard]] std::chrono::milliseconds poll_period(Time now) const {
    return now < busy_until_ ? kPollPeriod : kIdlePollPeriod;
  }

 private:
  static constexpr std::chrono::seconds kBusyFor{1};

  struct Account {
    Time paid_until{};
    Time quiet_until{};          // For the log.
    std::optional<Offer> seen;   // The last that was in the mailbox.
    std::optional<Offer> tried;  // The last that was taken to the disk.
    std::uint64_t repaired_version = 0;
    std::uint64_t logged_version = 0;
  };

  [[nodiscard]] std::vector<Record> news_in(const Offer& offer, std::uint64_t region) const;
  void flush(std::span<const Record> fresh);
  [[nodiscard]] Account& open_account(std::uint64_t region);
  void forget_departed(std::span<const Tenant> tenants, Time now, bool has_flushed);
  void answer(const Tenant& tenant, const Offer& offer, Time now);

  LocalStore local_;
  SyncResult result_;
  Time next_check_{};
  Time busy_until_{};
  std::map<std::uint64_t, Account> accounts_;  // By region. The records of all other regions are parked.
};

}  // namespace cotime::store
