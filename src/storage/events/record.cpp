#include "storage/events/record.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <tuple>

#include "clock/page/epoch.h"
#include "common/base/errors.h"
#include "common/platform/file_facts.h"
#include "common/platform/held_folder.h"
#include "monitor/condition.h"
#include "protocol/regions/entries.h"
#include "storage/events/files.h"

namespace cotime::events {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

// The system clock is slewed by far less between two samples that follow each other.
constexpr Nanos kLeastStep = 500ms;
// But a standby may serve for days with nobody looking. Linux corrects that clock's rate by up to 500 ppm.
constexpr int kSecondsToSlewOne = 2000;
// A first sample may date a stretch back to the sample before it. Any earlier step would be unknown.
constexpr Nanos kFirstReach = 2s;

constexpr std::string_view kRecord = "watched";
constexpr std::string_view kNamedRecord = "watched-";

// The newest slot is rewritten in place, and none spans two sectors.
using Slot = transport::Snapshot<Stretch>;
constexpr off_t kSlot = 64;
static_assert(sizeof(Slot) == kSlot);
constexpr off_t kLargestRecord = 4096 * kSlot;

// Two such times can be added.
bool is_sane(Nanos time) { return time > -Nanos::max() / 2 + 1h && time < Nanos::max() / 2 - 1h; }

Reason reason_of(records::Cause cause) {
  return static_cast<Reason>(std::min<std::uint64_t>(static_cast<std::uint64_t>(cause),
                                                     static_cast<std::uint64_t>(Reason::kAgentSilent) - 1));
}

std::optional<GuestSample::Account> account_of(const records::GuestReport& report, const Moment& now) {
  const bool synced = static_cast<monitor::State>(report.status) == monitor::State::kSynced;
  if (!now.reference || !is_sane(now.reference->time_since_epoch()) ||
      !clock::names_timescale(report.epoch, now.timescale) || report.time < HostTime{} ||
      report.time > *now.reference + kDatingError || (!synced && report.error == kUnbounded) ||
      report.page_lost != 0 || report.contested != 0)
    return std::nullopt;
  // What came before a slow exchange may yet be found wrong.
  if (!is_conclusive(report)) return std::nullopt;

  const HostTime latest = *now.reference + kDatingError;
  const auto past = [&](HostTime time, Nanos later = {}) {
    return std::clamp(HostTime{clamped(Int128{ns(time)} + std::max(later, Nanos{}).count())}, HostTime{},
                      latest);
  };
  GuestSample::Account account{
      .counts = {.run = report.first_agent_id ^ report.epoch,
                 .wrong_stretches = static_cast<std::uint32_t>(report.wrong.count),
                 .lapses = static_cast<std::uint32_t>(report.disruptions) +
                           static_cast<std::uint32_t>(report.outside_synced.count())},
      .now = *now.reference,
      .confirmed = std::min(past(report.paired_host), *now.reference),
      .all_followed = report.all_followed,
      .doubted_until = report.sync.clock_notes().doubted_until,
      .last_wrong = {past(report.wrong.from), past(report.wrong.until), Reason::kFoundWrong}};

  const std::uint64_t kept = std::min(report.dropouts, report.history.recent.size());
  const records::Dropout& boot = report.history.numbered(0);
  if (kept == report.history.recent.size()) {
    account.synced_from = past(report.history.numbered(report.dropouts - kept + 1).began);
  } else if (boot.length != kUnbounded) {  // Inherited counts may not date the first SYNCED.
    account.synced_from = past(boot.began, boot.length);
  }
  for (std::uint64_t age = kept; age-- > 0;) {
    const records::Dropout& dropout = report.history.numbered(report.dropouts - age);
    const int code = report.unconfirmed[(report.dropouts - age) % report.unconfirmed.size()];
    const HostTime confirmed = code == 0 ? HostTime{} : past(dropout.began) - (code - 1) * 1ms;
    const GuestSample::Span span{past(dropout.began), past(dropout.began, dropout.length),
                                 reason_of(dropout.cause), confirmed};
    if (dropout.length == kUnbounded && age == 0) {
      account.open_dropout = span;
    } else {
      account.dropouts.push_back(span);
    }
  }
  return synced || account.open_dropout ? std::optional{account} : std::nullopt;
}

// Adds what one account says beyond the record's end.
class Extension {
 public:
  // `waiting_since` is a kLastSample's first, an unwatched boot, or else this sample. A first account reaches
  // back from there.
  Extension(std::vector<Stretch>& stretches, const GuestSample::Account& account, Nanos offset,
            bool has_passes, const Stretch& waiting_since)
      : stretches_(stretches),
        account_(account),
        last_(newest()),
        offset_(offset),
        has_passes_(has_passes),
        goes_on_(last_.counts.run == account.counts.run ||
                 (clock::names_timescale(last_.counts.run, account.counts.run) && is_recent())),
        earliest_(std::min(offset, (goes_on_ ? last_ : waiting_since).offset) - kDatingError),
        latest_(std::max(offset, (goes_on_ ? last_ : waiting_since).offset) + kDatingError),
        reached_(goes_on_ ? last_.reached : waiting_since.reached - kFirstReach) {
    // A snapshot of another boot knows nothing of the time that the record has already.
    if (last_.reached < account.now && std::chrono::abs(last_.offset - offset) < kLeastStep)
      reached_ = std::max(reached_, last_.reached);
  }

  void add_all() {
    if (latest_ - earliest_ > kLeastStep + most_slewed()) return add_step();
    const HostTime start = reached_;
    const std::uint32_t newly_wrong = account_.counts.wrong_stretches - last_.counts.wrong_stretches;
    const bool ended_one = !account_.dropouts.empty() && account_.dropouts.back().until > start;
    // If the counts have changed, or the last sample presumed a dropout, the report must date one.
    const bool adds_up = ended_one || account_.open_dropout ||
                         (account_.counts.lapses == last_.counts.lapses && last_.kind != kOutside);
    bool has_all = goes_on_ && newly_wrong <= 1 && adds_up;

    for (const GuestSample::Span& dropout : account_.dropouts) {
      if (dropout.until <= reached_) continue;
      if (has_all) add_synced(short_of_wrong(dropout.from), dropout.confirmed);
      // After a revert to a snapshot, the agent dates its dropout from a time that the record knows better.
      const HostTime from = std::max(std::exchange(reached_, dropout.until), dropout.from);
      add(kDropout, dropout.reason, from + earliest_, dropout.until + latest_);
      // The guest may have been on another host, whose times have only been guessed at.
      has_all &= is_recent() || dropout.reason != reason_of(records::Cause::kMarker);
    }

    const auto& open = account_.open_dropout;
    const HostTime end = open ? std::min(account_.confirmed, short_of_wrong(open->from)) : account_.confirmed;
    // With nothing to go on from, only a SYNCED that has just begun, and still lasts, is known from its
    // start.
    const bool has_just_begun = ended_one || (!goes_on_ && account_.synced_from > start);
    if (!has_all && (open || !has_just_begun)) reached_ = std::max(reached_, end - 1ns);
    // The first exchange after a dropout's start settles how much before it is confirmed.
    add_synced(end, open && account_.confirmed > open->from ? open->confirmed : end);
    if (const auto& wrong = account_.last_wrong; goes_on_ ? newly_wrong > 0 : wrong.until > start)
      add(kWrong, wrong.reason, wrong.from + earliest_, wrong.until + latest_);
  }

 private:
  using enum Stretch::Kind;

  [[nodiscard]] Stretch newest() const { return stretches_.empty() ? Stretch{} : stretches_.back(); }
  [[nodiscard]] bool is_recent() const { return account_.now - last_.reached < kLongestLag; }

  // Since the record's end, unless a step is known.
  [[nodiscard]] Nanos most_slewed() const {
    if (!goes_on_ || last_.kind == kPassBegins) return {};
    return std::max(account_.now - last_.reached, Nanos{}) / kSecondsToSlewOne;
  }

  // So that a record which is cut before the wrong stretch does not call that good.
  [[nodiscard]] HostTime short_of_wrong(HostTime until) const {
    const GuestSample::Span& wrong = account_.last_wrong;
    return wrong.until > reached_ ? std::min(until, wrong.from) : until;
  }

  void add(Stretch::Kind kind, Reason reason, HostTime since, HostTime until) {
    const Period period{since.time_since_epoch(), until.time_since_epoch()};
    stretches_.push_back({period, kind, reason, 1, reached_, account_.counts, offset_});
  }

  // The two clocks have parted. If the system clock only stood still, as in a pause, what it shows next is
  // new.
  void add_step() {
    reached_ = account_.now;
    const HostTime since = last_.reached + last_.offset;
    const HostTime until = account_.now + (has_passes_ ? std::min(last_.offset, offset_) : last_.offset);
    // With a steady system clock, it was a pause or a step of the reference.
    GuestSample::Span cause{.reason = Reason::kClockStepped};
    if (has_passes_ && last_.kind != kPassBegins) {
      if (!account_.dropouts.empty() && account_.dropouts.back().until > last_.reached)
        cause = account_.dropouts.back();
      cause = account_.open_dropout.value_or(cause);
    }
    add(kDoubted, cause.reason, since, std::max(since, until));
    if (has_passes_) return;
    add(kPassEnds, Reason::kNone, since, until);
    add(kPassBegins, Reason::kNone, last_.reached + offset_, account_.now + offset_);
  }

  // The published clock was SYNCED. That is good where all handles were on it, and an exchange confirmed it.
  void add_synced(HostTime until, HostTime confirmed) {
    // A handle is left behind only in a dropout, or at a new epoch.
    if (newest().kind != kSynced || newest().reached != reached_ || account_.synced_from > reached_ ||
        newest().counts.run != account_.counts.run)
      advance(kUnproved, Reason::kOldPage, std::min(until, account_.all_followed));
    advance(kUnproved, Reason::kUnconfirmed, std::min(until, account_.doubted_until));
    advance(kSynced, Reason::kNone,
            until - confirmed <= kDatingError / 2 ? until : confirmed);  // It is rounded.
    advance(kUnproved, Reason::kUnconfirmed, until);
  }

  void advance(Stretch::Kind kind, Reason reason, HostTime until) {
    const HostTime from = std::max(reached_, account_.synced_from);
    if (until < from || until == reached_) return;
    const Stretch before = newest();
    const bool follows =
        clock::names_timescale(before.counts.run, account_.counts.run) && before.reached == from;
    HostTime since = from + (follows ? earliest_ : latest_);
    if (follows && before.kind == kDropout) since = HostTime{before.period.until};
    if (follows && before.kind == kind && before.reason == reason && before.tag != 0) {
      since = HostTime{before.period.since};
      stretches_.pop_back();
    }
    reached_ = until;
    // What follows is dated by another sample, and must leave no crack.
    add(kind, reason, since, until + (kind == kSynced ? earliest_ + kDatingError / 2 : latest_));
  }

  std::vector<Stretch>& stretches_;
  const GuestSample::Account& account_;
  Stretch last_;  // Before this account.
  Nanos offset_;
  bool has_passes_;  // Any step of the system clock since the last sample is in the record.
  bool goes_on_;
  // The system clock went from the last offset to this one at some time. The doubt counts against SYNCED.
  Nanos earliest_;
  Nanos latest_;
  HostTime reached_;
};

// It leaves what the next report is compared with.
void add_note(std::vector<Stretch>& stretches, const Period& period, Stretch::Kind kind,
              Reason reason = Reason::kNone, std::uint32_t tag = 0) {
  const Stretch last = stretches.empty() ? Stretch{} : stretches.back();
  stretches.push_back({period, kind, reason, tag, last.reached, last.counts, last.offset});
}

void add_outside(std::vector<Stretch>& stretches, const GuestSample& sample) {
  const auto kind = sample.outside == Reason::kContested ? Stretch::Kind::kDoubted : Stretch::Kind::kOutside;
  const Stretch last = stretches.empty() ? Stretch{} : stretches.back();
  if (last.kind == kind && last.reason == sample.outside && last.tag == sample.dropout &&
      last.period.until <= sample.utc && last.period.until > sample.utc - kLongestLag) {
    stretches.back().period.until = sample.utc;
    return;
  }
  add_note(stretches, {sample.utc, sample.utc}, kind, sample.outside, sample.dropout);
  // The next report may be the other guest's.
  if (kind == Stretch::Kind::kDoubted) stretches.back().counts = {};
}

void add_guest_count(std::vector<Stretch>& stretches, const GuestSample::GuestCount& guest_count,
                     Nanos booted) {
  if (guest_count.period.is_empty()) return;
  if (stretches.empty() || stretches.back().tag != guest_count.guests ||
      !stretches.back().period.overlaps(guest_count.period) || !is_same_pass(stretches.back().offset, booted))
    stretches.push_back({guest_count.period, Stretch::Kind::kGuestCount, Reason::kNone, guest_count.guests,
                         HostTime{guest_count.uptime}});
  stretches.back().period.take_in(guest_count.period);
  stretches.back().offset = booted;
}

std::optional<Stretch> take_last_sample(std::vector<Stretch>& stretches) {
  if (stretches.empty() || stretches.back().kind != Stretch::Kind::kLastSample) return std::nullopt;
  const Stretch last_sample = stretches.back();
  stretches.pop_back();
  return is_sane(last_sample.period.since) && is_sane(last_sample.period.until) ? std::optional{last_sample}
                                                                                : std::nullopt;
}

// The next report is still compared with the last stretch.
void add_arrival(std::vector<Stretch>& stretches, const GuestSample& arrival) {
  const std::optional<Stretch> last_sample = take_last_sample(stretches);
  Stretch away{{last_sample ? last_sample->period.until + 1ns : Nanos::min(), arrival.utc},
               Stretch::Kind::kAway};
  const bool is_new_or_had_left = last_sample ? last_sample->counts.run == 0 : stretches.empty();
  if (!is_new_or_had_left) away.period = away.period.within({arrival.away_since});
  if (!away.period.is_empty()) stretches.insert(stretches.end() - (stretches.empty() ? 0 : 1), away);
  if (last_sample) stretches.push_back(*last_sample);
}

bool is_of_boot(const std::optional<Stretch>& last_sample, const Boot& boot) {
  return last_sample && boot.id != 0 && last_sample->counts.run == boot.id;
}

// From one boot to another, only a step shows by which the guest came before the last sample.
bool add_any_step(std::vector<Stretch>& stretches, const Stretch& last_sample, Nanos utc, const Boot& boot) {
  const Nanos then = last_sample.period.until;
  const bool same_boot = boot.id == last_sample.counts.run;
  // The sample that saw a guest leave names no boot, and may be later than its next region.
  const bool rebooted = std::chrono::abs(boot.utc - last_sample.offset) > kLeastStep;
  const Nanos came =
      boot.guest_came == Nanos{} || !rebooted ? utc : std::min(utc, std::max(boot.utc, boot.guest_came));
  const Nanos step = same_boot ? boot.utc - last_sample.offset : std::min(came - then, Nanos{});
  if (std::chrono::abs(step) <= kLeastStep) return false;
  add_note(stretches, {then, same_boot ? clamped(Int128{utc.count()} - step.count()) : then},
           Stretch::Kind::kPassEnds, Reason::kNone,
           static_cast<std::uint32_t>((then - last_sample.offset) / 1s + 1));
  add_note(stretches, {clamped(Int128{then.count()} + step.count()), utc}, Stretch::Kind::kPassBegins);
  return true;
}

// Adds any step since the `last` one.
Stretch next_last_sample(std::vector<Stretch>& stretches, const std::optional<Stretch>& last,
                         const GuestSample& sample) {
  Stretch last_sample{.period = {sample.utc, sample.utc},
                      .kind = Stretch::Kind::kLastSample,
                      .tag = static_cast<std::uint32_t>(sample.reference.timescale),
                      .reached = sample.reference.time,
                      .counts = {sample.boot.id},
                      .offset = sample.boot.utc};
  if (!last || add_any_step(stretches, *last, sample.utc, sample.boot)) return last_sample;
  if (last->tag == last_sample.tag && last->counts.run == last_sample.counts.run &&
      sample.outside == Reason::kNone && sample.utc - last->period.until < kLongestLag) {
    last_sample.period.since = last->period.since;
    last_sample.reached = last->reached;
  }
  return last_sample;
}

void add_account(std::vector<Stretch>& stretches, const GuestSample::Account& account, Nanos utc,
                 std::optional<Stretch>& last_sample, bool has_passes) {
  const Nanos offset = utc - account.now.time_since_epoch();
  if (!is_sane(offset)) return;
  Stretch waiting_since{.reached = account.now, .offset = offset};
  const auto has_no_step_since = [&](Nanos then) {
    return has_passes && is_sane(then) && std::chrono::abs(then - offset) < kLeastStep / 2;
  };
  if (last_sample && std::exchange(last_sample->tag, 0) != 0) {
    const Nanos then = last_sample->period.since - last_sample->reached.time_since_epoch();
    if (has_no_step_since(then)) waiting_since = {.reached = last_sample->reached, .offset = then};
  }
  // A guest that has booted again since the record's end may have been SYNCED long before anybody looked.
  if (!stretches.empty() && has_no_step_since(stretches.back().offset) &&
      stretches.back().reached < account.synced_from && account.synced_from < waiting_since.reached)
    waiting_since = {.reached = account.synced_from, .offset = stretches.back().offset};
  Extension(stretches, account, offset, has_passes, waiting_since).add_all();
}

fs::path older_record(const fs::path& file) {
  return file.parent_path() / ("old-" + file.filename().string());
}

std::optional<Stretch> stretch_in(const Slot& slot) {
  const auto stretch = slot.value();
  const bool sound = stretch && stretch->kind <= Stretch::Kind::kAway &&
                     is_sane(stretch->reached.time_since_epoch()) && is_sane(stretch->offset);
  return sound ? stretch : std::nullopt;
}

// On disk the kLastSample comes before the last stretch, from which release 0.6.0 can then go on. This undoes
// that.
void put_sample_last(std::vector<Stretch>& stretches) {
  if (stretches.size() > 1 && stretches.end()[-2].kind == Stretch::Kind::kLastSample)
    std::swap(stretches.end()[-2], stretches.back());
}

void extend_file(const fs::path& path, const std::vector<GuestSample>& samples) {
  platform::Descriptor file = open_log_file(path, O_RDWR);
  off_t place = platform::facts_of(file).st_size / kSlot * kSlot;
  std::vector<Stretch> stretches;
  for (Slot slot; place > 0 && stretches.size() < 2; place -= kSlot) {
    const auto last =
        ::pread(file.get(), &slot, kSlot, place - kSlot) == kSlot ? stretch_in(slot) : std::nullopt;
    if (!last) break;
    stretches.insert(stretches.begin(), *last);
  }
  put_sample_last(stretches);
  if (stretches.size() > 1 && stretches.back().kind != Stretch::Kind::kLastSample) {
    stretches.erase(stretches.begin());
    place += kSlot;
  }
  for (const GuestSample& sample : samples) extend(stretches, sample);
  if (stretches.size() > 1 && stretches.back().kind == Stretch::Kind::kLastSample)
    std::swap(stretches.end()[-2], stretches.back());

  if (place >= kLargestRecord) {
    fs::rename(path, older_record(path));
    file = open_log_file(path, O_RDWR);
    place = 0;
  }
  std::vector<Slot> slots(stretches.size());
  std::ranges::transform(stretches, slots.begin(), Slot::of);
  errno = ENOSPC;  // For a short write.
  if (::pwrite(file.get(), slots.data(), slots.size() * kSlot, place) != std::ssize(slots) * kSlot)
    throw_errno("cannot write " + path.string());
}

}  // namespace

std::string_view name(Reason reason) {
  constexpr std::array<std::string_view, 8> kNames{"agent_silent", "not_yet_synced", "clock_stepped",
                                                   "contested",    "found_wrong",    "",
                                                   "unconfirmed",  "old_page"};
  if (reason < Reason::kAgentSilent) return name(static_cast<records::Cause>(reason));
  return monitor::name_in(kNames, static_cast<int>(reason) - static_cast<int>(Reason::kAgentSilent));
}

GuestSample GuestSample::of(const records::GuestReport& report, const Moment& now, Reason presumed) {
  const bool synced = static_cast<monitor::State>(report.status) == monitor::State::kSynced;
  const records::Dropout& last = report.history.numbered(report.dropouts);
  Reason outside = presumed;
  if (report.contested != 0) {
    outside = Reason::kContested;
  } else if (!synced) {
    outside =
        report.dropouts > 0 && last.length == kUnbounded ? reason_of(last.cause) : Reason::kNotYetSynced;
  }
  return {now.utc,  account_of(report, now),
          outside,  static_cast<std::uint32_t>(report.first_agent_id + report.dropouts + (synced ? 1 : 0)),
          now.boot, now.reference ? records::Dated{now.timescale, *now.reference} : records::Dated{}};
}

bool is_same_pass(Nanos booted, Nanos other) { return std::chrono::abs(booted - other) <= kLeastStep; }

bool adds_nothing(const GuestSample& before, const GuestSample& one, const GuestSample& after) {
  const auto gist = [](const GuestSample& of) {
    const Counts counts = of.account ? of.account->counts : Counts{};
    const bool proves_any = of.account && of.account->confirmed > of.account->synced_from;
    return std::tuple{proves_any,
                      of.has_left,
                      of.is_arrival,
                      counts.run,
                      counts.wrong_stretches,
                      of.outside,
                      of.dropout,
                      of.guest_count ? of.guest_count->guests : 0};
  };
  return gist(before) == gist(one) && gist(one) == gist(after) &&
         is_same_pass(after.boot.utc, before.boot.utc) &&
         (one.outside == Reason::kNone || after.utc - before.utc < kLongestLag) &&
         (!after.guest_count || after.guest_count->period.since <= before.utc);
}

void extend(std::vector<Stretch>& stretches, const GuestSample& sample) {
  if (sample.guest_count) return add_guest_count(stretches, *sample.guest_count, sample.boot.utc);
  if (sample.is_arrival) return add_arrival(stretches, sample);
  std::optional<Stretch> last_sample = take_last_sample(stretches);
  const bool has_passes = is_of_boot(last_sample, sample.boot);
  if (sample.boot.id != 0) last_sample = next_last_sample(stretches, last_sample, sample);
  if (sample.account) add_account(stretches, *sample.account, sample.utc, last_sample, has_passes);
  if (sample.outside != Reason::kNone) add_outside(stretches, sample);
  if (last_sample && sample.has_left) last_sample->counts = {};
  if (last_sample) stretches.push_back(*last_sample);
}

fs::path record_file(const fs::path& log, std::string_view guest) {
  return log / std::string(guest.empty() ? kRecord : kNamedRecord).append(guest);
}

std::vector<std::string> recorded_guests(const fs::path& log) {
  std::vector<std::string> guests = names_after(kNamedRecord, log);
  if (fs::exists(record_file(log))) guests.emplace_back();
  return guests;
}

void extend_record(const fs::path& file, const std::vector<GuestSample>& samples) {
  regions::create_folder(file.parent_path());
  platform::in_held_folder(file, [&](const fs::path& held) { extend_file(held, samples); });
}

std::vector<Stretch> read_record(const fs::path& file, const Moment& now) {
  std::vector<Stretch> stretches;
  for (const fs::path& path : {older_record(file), file}) {
    const std::string bytes = contents_of(path);
    Slot slot;
    for (std::size_t place = 0; place + sizeof slot <= bytes.size(); place += sizeof slot) {
      std::memcpy(static_cast<void*>(&slot), &bytes[place], sizeof slot);
      if (const auto stretch = stretch_in(slot)) stretches.push_back(*stretch);
    }
  }
  put_sample_last(stretches);
  if (const auto last_sample = take_last_sample(stretches);
      last_sample && (is_of_boot(last_sample, now.boot) || now.boot.guest_came != Nanos{}))
    add_any_step(stretches, *last_sample, now.utc, now.boot);
  std::erase_if(stretches, [](const Stretch& stretch) { return stretch.kind == Stretch::Kind::kLastSample; });
  return stretches;
}

}  // namespace cotime::events
