#include "store/host_replica.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <vector>

namespace cotime::store {

Record HostReplica::held(std::uint64_t region, std::uint64_t guest) const {
  Record newest;
  const auto consider = [&](const Record& record) {
    if (record.guest == guest && record.version > newest.version) newest = record;
  };
  if (const auto found = local_.records().find(region); found != local_.records().end())
    consider(found->second);
  if (const auto found = local_.displaced().find(region); found != local_.displaced().end())
    std::ranges::for_each(found->second, consider);
  return newest;
}

// A newcomer to a region holds nothing, so its first record displaces its predecessor's.
bool HostReplica::improves(const Offer& offer, std::uint64_t region) const {
  const Record& record = offer.record;
  return plausible(record) && record.region == region && record.guest == offer.guest &&
         record.version > held(region, offer.guest).version;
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
    const auto offer = tenant.mailboxes->offer.load().value();
    if (!offer) continue;
    Account& account = accounts_[tenant.region];
    if (account.seen != offer) busy_until_ = now + kBusyFor;
    account.seen = offer;
    if (loaded && improves(*offer, tenant.region)) {
      // An offer that has failed is tried again only with the next flush.
      if (account.tried != offer || result_.health == Health::kFine) {
        if (account.paid_until > now + (kBurst - 1) * kSpacing) continue;
        account.paid_until = std::max(account.paid_until, now) + kSpacing;
        account.tried = offer;
        due = true;
      }
      if (held(tenant.region, offer->guest).version < offer->durable_version) {
        account.repaired_version = offer->durable_version;
      }
      fresh.push_back(offer->record);
    }
    offers.emplace_back(&tenant, *offer);
  }

  if (due) {
    flush(fresh);
    next_check_ = now + kCheckPeriod;
  }
  for (const auto& [tenant, offer] : offers) answer(*tenant, offer, now);
}

void HostReplica::flush(std::span<const Record> fresh) {
  const SyncResult result = local_.sync(fresh);
  log_change(result_, result);
  result_ = result;
  if (result.rebuilt) spdlog::warn("calibration: the host's copies were damaged, and have been set aside");
  for (const std::uint64_t region : result.restored) {
    accounts_[region].repaired_version = local_.records().at(region).version;
  }
}

void HostReplica::answer(const Tenant& tenant, const Offer& offer, Time now) {
  Account& account = accounts_[tenant.region];
  const Record record = held(tenant.region, offer.guest);
  if (offer.durable_version > account.repaired_version) account.repaired_version = 0;  // Old news by now.
  const std::uint64_t repaired = record.version >= account.repaired_version ? account.repaired_version : 0;
  if (repaired != 0 && repaired != account.logged_version && now >= account.quiet_until) {
    spdlog::warn("calibration: the host's copy for {} lacked version {}; it has been repaired", tenant.name,
                 repaired);
    account.logged_version = repaired;
    account.quiet_until = now + std::chrono::minutes{1};
  }
  post(tenant.mailboxes->receipt, Receipt{.ticket = offer.ticket,
                                          .guest = offer.guest,
                                          .health = result_.health,
                                          .repaired_version = repaired,
                                          .record = record});
}

}  // namespace cotime::store
