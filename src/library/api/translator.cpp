#include "library/api/translator.h"

#include <algorithm>
#include <cerrno>
#include <cmath>

#include "common/platform/lost_pages.h"

namespace cotime::clock {
namespace {

using namespace std::chrono_literals;
using records::Calendar;
using records::Segment;

// A repeated second gives the first, and a deleted one the moment at which it was passed over.
Int128 off_scale(Scale scale, const Calendar& calendar, Int128 time) {
  if (scale == Scale::kTai) return time - calendar.tai_offset.count() * kSecond;
  if (!has_leapt(calendar, time)) return time;
  return std::max<Int128>(time + calendar.leap.count() * kSecond, calendar.instant().count());
}

// True if a month ends before `utc` whose leap second, if it has one, may not have been announced yet, or may
// not come.
bool leap_is_unknown(const Segment& segment, std::int64_t utc) {
  if ((segment.flags & Segment::kLeapInDoubt) != 0 && utc >= segment.calendar.instant().count()) return true;
  const Int128 known = std::max<Int128>(even_time(segment, segment.until) + kLeastLeapNotice.count(),
                                        segment.calendar.leap_at.count());
  if (utc <= known) return false;
  const auto month_of = [](std::int64_t time) {
    using namespace std::chrono;
    const year_month_day date{floor<days>(sys_time<Nanos>{Nanos{time}})};
    return date.year() / date.month();
  };
  return month_of(static_cast<std::int64_t>(known)) != month_of(utc + kSecond);  // It may be a deleted one.
}

}  // namespace

Translator::Translator(const transport::TranslationPage& page, Scale scale, Watch watch)
    : page_(page),
      scale_(scale),
      watch_(watch),
      latest_(page.latest()),
      open_{latest_ ? latest_->segment : Segment{}} {
  open_.unbroken_until = open_.segment.until + records::kLongestUnwatched;
}

// A steering limit bounds a moment that is yet to come, for as long as the daemon would see it broken.
bool Translator::predicts(const cotime_reading& now) const {
  return watch_ == Watch::kKept && latest_ && latest_->limit == records::SteeringLimit::kInForce &&
         Int128{now.time_ns} + now.error_ns <= ns(open_.segment.until + records::kLongestUnwatched);
}

int Translator::check(const cotime_reading& reading) const {
  if (!latest_ || reading.status == COTIME_UNSYNCED) return -ENODATA;
  if (!is_translatable(reading, latest_->segment.timescale)) return -ESTALE;
  return scale_ == Scale::kTai && !knows_tai(latest_->segment.calendar) ? -ENODATA : 0;
}

// False if there is none.
bool Translator::read_older(History& history) const {
  const Position& next = history.count == 0 ? open_ : history.places[history.count - 1];
  while (history.unread > history.oldest) {
    const auto past = page_.past(--history.unread);
    if (!past || past->timescale != next.segment.timescale || past->from >= next.segment.from) continue;
    const bool joined =
        past->unbroken_since == next.segment.unbroken_since && past->until == next.segment.from;
    history.places[history.count++] = {*past, joined ? next.unbroken_until : past->until, !joined};
    return true;
  }
  return false;
}

// The newest segment that does not start later, or else the oldest that is left.
template <class StartsLater>
const Translator::Position& Translator::seek(const StartsLater& starts_later) {
  if (!starts_later(open_.segment)) return open_;
  History& history = history_ ? *history_ : history_.emplace(page_.closed());
  const Position* place = &open_;
  for (std::size_t i = 0; i < history.count || read_older(history); ++i) {
    place = &history.places[i];
    if (!starts_later(place->segment)) break;
  }
  return *place;
}

// As line_error(), where the segment claims anything.
double Translator::bound(const Position& place, HostTime time, double uncertainty) {
  const Segment& segment = place.segment;
  if (time < segment.from || real(time - segment.unbroken_since) < uncertainty) return kNoLineBound;
  if (place.unbroken_until != HostTime::max() && real(place.unbroken_until - time) < uncertainty)
    return kNoLineBound;
  return line_error(segment, place.reaches_on, time, uncertainty);
}

int Translator::from_reference(const cotime_reading& reading, cotime_reading& result) {
  if (const int failure = check(reading)) return failure;
  if (reading.error_ns < 0) return -EINVAL;
  if (!in_range(reading.time_ns)) return -ERANGE;
  const HostTime time = host_time(reading.time_ns);
  const Position& place = seek([time](const Segment& segment) { return time < segment.from; });
  const Calendar& calendar = place.segment.calendar;
  if (scale_ == Scale::kTai && !knows_tai(calendar)) return -ENODATA;
  const Int128 even = even_time(place.segment, time);
  if (!in_range(even)) return -ERANGE;
  double error = bound(place, time, static_cast<double>(reading.error_ns));
  // The truth may lie on the other side of the leap.
  const auto past_leap = static_cast<double>(even - calendar.instant().count());
  const bool in_doubt = (place.segment.flags & Segment::kLeapInDoubt) != 0;
  if (scale_ == Scale::kUtc && calendar.leap != 0s && past_leap >= -error && (past_leap <= error || in_doubt))
    error += kSecond;
  result = bounded(reading, on_scale(scale_, calendar, even), error);
  return 0;
}

int Translator::to_reference(std::int64_t time_ns, const cotime_reading& now, cotime_reading& result) {
  if (const int failure = check(now)) return failure;
  if (!in_range(time_ns)) return -ERANGE;
  if (predicts(now)) open_.unbroken_until = HostTime::max();
  const auto since_start = [&](const Segment& segment) {
    return off_scale(scale_, segment.calendar, time_ns) - even_time(segment, segment.from);
  };
  const Position& place = seek([&](const Segment& segment) { return since_start(segment) < 0; });
  const Segment& segment = place.segment;
  if (scale_ == Scale::kTai && !knows_tai(segment.calendar)) return -ENODATA;
  const Int128 elapsed = since_start(segment);
  const Int128 time =
      ns(segment.from) + elapsed -
      static_cast<std::int64_t>(static_cast<double>(elapsed) * segment.rate / (1 + segment.rate));
  if (!in_range(time)) return -ERANGE;
  // The line is off by so much at the true moment, which is itself that uncertain.
  const HostTime moment = host_time(static_cast<std::int64_t>(time));
  const double slowest = 1 - std::abs(segment.rate) - segment.rate_error;
  const bool may_leap = scale_ == Scale::kUtc && leap_is_unknown(open_.segment, time_ns);
  // The result is in the epoch of `now`, and a private one need not be on this timescale.
  const bool comparable = names_timescale(now.epoch, open_.segment.timescale);
  const double error =
      comparable && slowest > 0 && !may_leap ? bound(place, moment, 0) / slowest : kNoLineBound;
  cotime_reading exact = now;
  exact.status = COTIME_SYNCED;
  result = bounded(exact, time, error);
  return 0;
}

std::optional<records::Translation> latest_of(const transport::TranslationPage& page) {
  return platform::unless_unmendable([&] { return page.latest(); },
                                     [] { return std::optional<records::Translation>{}; });
}

cotime_source public_form(const records::TimeSource& source) {
  return {static_cast<std::int16_t>(source.state), static_cast<std::int16_t>(source.program),
          static_cast<std::int32_t>(source.clock_class), source.id, source.offset.count()};
}

cotime_standing standing_at(const records::Translation& translation, HostTime now) {
  const Segment& segment = translation.segment;
  const Calendar& calendar = segment.calendar;
  const bool leapt = has_leapt(calendar, even_time(segment, now));
  const auto tai_offset = calendar.tai_offset + (leapt ? calendar.leap : 0s);
  const bool pending = calendar.leap != 0s && !leapt;
  const bool fresh = Int128{ns(now)} - ns(translation.source.heard) <= records::TimeSource::kLasts.count();
  const Nanos age = std::max(now - segment.until, 0ns);
  const records::Standing standing = translation.standing.after(age);
  return {.synchronized = standing.synchronized != 0 ? 1 : 0,
          .tai_offset_s = knows_tai(calendar) ? static_cast<std::int32_t>(tai_offset.count()) : 0,
          .leap = pending ? static_cast<std::int32_t>(calendar.leap.count()) : 0,
          .limit = static_cast<std::int32_t>(translation.limit),
          .leap_at_ns = pending ? calendar.leap_at.count() : 0,
          .max_error_ns = standing.max_error.count(),
          .estimated_error_ns = standing.estimated_error.count(),
          .age_ns = age.count(),
          .rate_ppm = segment.rate * 1e6,
          .steering_limit_ppm = translation.steering_limit_ppm,
          .steps = translation.steps,
          .breaches = translation.breaches,
          .source = fresh ? public_form(translation.source) : cotime_source{},
          .utc_dropouts = translation.utc_dropouts};
}

}  // namespace cotime::clock
