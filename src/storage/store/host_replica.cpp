#include "storage/store/host_replica.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>
#include <vector>

namespace cotime::store {
namespace {

bool falls_short(const Record& held, std::uint64_t durable_version) {
  return held.version < durable_version || (held.version == durable_version && held.tentative());
}

}  // namespace

// A newcomer to a region holds nothing, so its first record displaces its predecessor's.
std::vector<Record> HostReplica::news_in(const Offer& offer, std::uint64_t region) const {
  const Record newest = local_.ledger().newest(region, offer.guest);
  std::vector news{offer.measured_here, offer.record};
  std::erase_if(news, [&](const Record& record) {
    // The host wins a tie, since only its record can have been acknowledged.
    const bool ties =
        record != newest && record.version == newest.version && later_of(newest, record) == newest;
    return !plausible(record) || record.region != region || record.guest != offer.guest || ties ||
           !local_.ledger().lacks(record);
  });
  return news;
}

void HostReplica::serve(std::span<const Tenant> tenants, Time now) {
  bool due = false;
  if (now >= next_check_) {
    due = local_.freshness().stale();
    next_check_ = now + kCheckPeriod;
  }
  const bool loaded = local_.loaded() || (due && local_.load());
  std::vector<Record> fresh;
  std::vector<std::pair<const Tenant*, Offer>> offers;
  for (const Tenant& tenant : tenants) {
    const auto offer = tenant.mailboxes->offer().read();
    if (!offer) continue;
    Account& account = open_account(tenant.region);
    if (account.seen != offer) busy_until_ = now + kBusyFor;
    account.seen = offer;
    if (const auto news = news_in(*offer, tenant.region); loaded && !news.empty()) {
      // An offer that has failed is tried again only with the next flush.
      if (account.tried != offer || result_.health == Health::kFine) {
        if (account.paid_until > now + (kBurst - 1) * kSpacing) continue;
        account.paid_until = std::max(account.paid_until, now) + kSpacing;
        account.tried = offer;
        due = true;
      }
      if (falls_short(local_.ledger().newest(tenant.region, offer->guest), offer->durable_version))
        account.repaired_version = offer->durable_version;
      fresh.insert(fresh.end(), news.begin(), news.end());
    }
    offers.emplace_back(&tenant, *offer);
  }

  if (due) {
    flush(fresh);
    next_check_ = now + kCheckPeriod;
  }
  for (const auto& [tenant, offer] : offers) answer(*tenant, offer, now);
  forget_departed(tenants, now, due);
}

HostReplica::Account& HostReplica::open_account(std::uint64_t region) {
  const auto [entry, is_new] = accounts_.try_emplace(region);
  if (is_new) local_.unpark(region);
  return entry->second;
}

// A guest cannot renew its budget by leaving and coming back. A flush may have brought back parked records.
void HostReplica::forget_departed(std::span<const Tenant> tenants, Time now, bool has_flushed) {
  std::size_t closed = 0;
  if (accounts_.size() > tenants.size()) {
    std::set<std::uint64_t> present;
    for (const Tenant& tenant : tenants) present.insert(tenant.region);
    closed = std::erase_if(accounts_, [&](const auto& entry) {
      return !present.contains(entry.first) && entry.second.paid_until <= now &&
             entry.second.repaired_version == 0;
    });
  }
  if (closed > 0 || has_flushed)
    local_.park_unless([this](std::uint64_t region) { return accounts_.contains(region); });
}

void HostReplica::flush(std::span<const Record> fresh) {
  const SyncResult result = local_.sync(fresh);
  result_ = result;
  if (result.rebuilt) spdlog::warn("calibration: the host's copies were damaged, and have been set aside");
  const Records records = local_.records();
  for (const std::uint64_t region : result.restored)
    accounts_[region].repaired_version = records.at(region).version;
}

void HostReplica::answer(const Tenant& tenant, const Offer& offer, Time now) {
  Account& account = accounts_[tenant.region];
  const Record record = local_.ledger().newest(tenant.region, offer.guest);
  const Record here = local_.ledger().measured_on(offer.host, tenant.region, offer.guest);
  if (offer.durable_version > account.repaired_version) account.repaired_version = 0;  // Old news by now.
  const std::uint64_t repaired = record.version >= account.repaired_version ? account.repaired_version : 0;
  if (repaired != 0 && repaired != account.logged_version && now >= account.quiet_until) {
    spdlog::warn("calibration: the host's copy for {} lacked version {}; it has been repaired", tenant.name,
                 repaired);
    account.logged_version = repaired;
    account.quiet_until = now + std::chrono::minutes{1};
  }
  tenant.mailboxes->receipt().post({.ticket = offer.ticket,
                                    .guest = offer.guest,
                                    .health = result_.health,
                                    .repaired_version = repaired,
                                    .record = record,
                                    .measured_here = here == record ? Record{} : here});
}

}  // namespace cotime::store
