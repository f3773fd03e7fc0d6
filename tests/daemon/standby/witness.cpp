#include "daemon/standby/witness.h"

#include <ranges>

#include "library/api/translator.h"
#include "servo/rounds/timetable.h"

namespace cotime::stepped {
namespace {

using namespace std::chrono_literals;

// A page's history holds more, even if each look needs a segment of its own.
constexpr Nanos kHindsight = 80ms;

// Longer than an agent's, so that more late replies are taken.
constexpr Nanos kPatience = 3 * rounds::kTick;

// What a reference that has begun to break its limit may stray before a check can prove that.
constexpr Nanos kUnprovable{200};

}  // namespace

// The reference has failed, and no alarm has said so yet.
bool Witness::misled() const {
  const auto& harmed = clocks_.harmed_at();
  return harmed && reference() == CLOCK_TAI && !(alarmed_at_ && *alarmed_at_ >= *harmed);
}

// The reference, as the guest's bound has it.
HostTime Witness::believed() const {
  return misled() ? clocks_.unharmed(reference(), clocks_.now()) : clocks_.read(reference());
}

// A guest that has had nothing since its last alarm takes the reference as it first finds it.
void Witness::note_served(HostTime time) {
  if (std::exchange(has_been_served_, true) || !misled()) return;
  if (std::chrono::abs(time - clocks_.read(reference())) < std::chrono::abs(time - believed()))
    alarmed_at_ = clocks_.now();
}

void Witness::glance() {
  check_host_time();
  if (std::exchange(turn_, region_.translations.turn().load()) != turn_) {
    last_translation_ = clocks_.now();
    check_stamps();
  }
  if (request_) take_replies();
}

// Readers are lifted to the host's time. The time that an alarm has kept ends a cycle's trust in its line.
void Witness::check_host_time() {
  const records::HostStatus& status = region_.host_status;
  const bool alarmed = std::exchange(signal_, status.signal()).alarms() != signal_.alarms();
  if (alarmed) alarmed_at_ = clocks_.now();
  if (alarmed) has_been_served_ = false;
  const HostTime before = std::exchange(host_time_, host_time(status.host_time_ns));
  const std::uint64_t timescale = status.timescale;
  if (host_time_ < before && !alarmed) complain_("step back");
  if (host_time_ > before) last_time_ = clocks_.now();
  if (host_time_ > before && silent_) complain_("served unfit");
  if (host_time_ != HostTime{} && timescale != 0) {
    note_served(host_time_);
    if (host_time_ > believed() + kUnprovable || host_time_ < believed() - 10s) complain_("false time");
    if (highest_.timescale != timescale || highest_.time < host_time_) highest_ = {timescale, host_time_};
  }
  region_.host_status.followed_timescale = timescale;
  const records::Dated kept = status.before_alarm.load();
  if (timescale != 0 && kept_.timescale == timescale &&
      (kept.timescale != timescale || kept.time < kept_.time))
    complain_("kept time lost");
  if (kept.timescale != timescale || timescale == 0) return;
  kept_ = kept;
  if (std::chrono::abs(kept.time - believed()) > 20s) complain_("false time");
  if (highest_.timescale == timescale && std::max(host_time_, kept.time) < highest_.time)
    complain_("step back");
}

void Witness::expect_alarm() {
  if (misled()) complain_("no alarm");
}

void Witness::stamp() {
  const std::uint64_t timescale = region_.host_status.timescale;
  if (timescale == 0) return;
  stamps_.push_back({clocks_.now(), timescale, clocks_.read(reference()), clocks_.read(CLOCK_TAI)});
  check_stamps();
  if (!request_ || clocks_.now() - request_->at > kPatience) ask();
}

void Witness::book() {
  const std::int64_t now = ns(clocks_.read(reference()));
  region_.next_round_ns = now;
  const Nanos waited = clocks_.now() - last_sample_;
  region_.unserved_since_ns = waited > kPatience ? now - waited.count() : 0;
}

// A stamp just after a step may be on the old line, until the page has shown a later look.
void Witness::check_stamps() {
  clock::Translator translator(region_.translations, clock::Scale::kTai);
  const auto& harmed = clocks_.harmed_at();
  if (const auto& latest = translator.latest(); latest && harmed) {
    const Nanos sampled = latest->segment.until.time_since_epoch();  // On `tai`, no step moves the line.
    step_was_shown_ |= sampled > *harmed + 1us && sampled <= clocks_.now();
  }
  for (const Stamp& stamp : std::views::reverse(stamps_)) {
    if (clocks_.now() - stamp.at > kHindsight) break;
    cotime_reading tai{};
    const bool bounded =
        translator.from_reference({ns(stamp.reading), 0, COTIME_SYNCED, 0, stamp.timescale}, tai) == 0 &&
        tai.error_ns != COTIME_UNBOUNDED;
    if (!bounded && stamp.at >= tai_since_ && stamp.at < tai_until_) complain_("lost TAI");
    const bool excused =
        harmed && !step_was_shown_ && stamp.at >= *harmed && stamp.at - *harmed <= records::kLongestUnwatched;
    if (bounded && !excused && std::abs(tai.time_ns - ns(stamp.tai)) > tai.error_ns) complain_("false TAI");
  }
}

// The second guest is held up after the Sync, and so finds the later of two Follow_Ups. It tries again
// without.
void Witness::ask() {
  const Nanos held_up_for = member_.port == 2 && !request_ ? 3ms : 0ms;
  ++requests_;
  const ptp::Association association{{member_.guest_id, member_.port}, region_.host_status.timescale};
  request_ = {{association, Path::kLane, static_cast<std::uint16_t>(requests_), 2 * requests_},
              signal_,
              association.timescale,
              clocks_.now(),
              held_up_for};
  region_.lane.store(transport::snapshot_of(request_->exchange.request()));
}

// An agent drops an exchange in which the signal or the timescale has changed.
void Witness::take_replies() {
  const transport::Replies& replies = region_.replies.lane;
  const std::uint64_t seen =
      region_.sync.lane.checksum() + replies.delay_resp.checksum() + replies.follow_up.checksum();
  const bool held_up =
      request_->exchange.has_sync() && clocks_.now() - request_->sync_seen < request_->held_up_for;
  if (held_up || std::exchange(replies_seen_, seen) == seen) return;
  ptp::Exchange& exchange = request_->exchange;
  if (const auto sync = region_.sync.lane.read(); sync && !exchange.accept(sync->widened(), {})) {
    request_->sync_seen = clocks_.now();
    replies_seen_ = 0;
    return;
  }
  for (const transport::GeneralFrame* frame : {&replies.delay_resp, &replies.follow_up}) {
    if (const auto reply = frame->read()) exchange.accept(*reply, {});
  }
  if (!exchange.complete()) return;
  if (request_->signal == signal_ && request_->timescale == region_.host_status.timescale) {
    const ptp::Sample sample = exchange.sample();
    if (silent_) complain_("served unfit");
    note_served(sample.left());
    const auto believed_at = [this](Nanos at) { return believed() - (clocks_.now() - at); };
    if (sample.arrived() < believed_at(request_->at) - kUnprovable ||
        sample.left() > believed_at(request_->sync_seen) + kUnprovable)
      complain_("false exchange");
    last_sample_ = clocks_.now();
  }
  request_.reset();
}

bool Witness::is_served_since(Nanos time) const {
  return host_time_ != HostTime{} && std::min({last_time_, last_translation_, last_sample_}) > time;
}

}  // namespace cotime::stepped
