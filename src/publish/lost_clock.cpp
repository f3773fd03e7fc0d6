#include "publish/lost_clock.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>

#include "platform/descriptor.h"

namespace cotime::clock {
namespace {

// What its readers have at this moment.
HostTime time_of(const LostClock& lost, const Pair& pair) {
  const Terms& terms = lost.last.terms;
  View view = pair.look(terms.markers.signal);
  if (lost.tick_scale != 0) view.counter = platform::Counter(lost.tick_scale).now();
  if (lost.region_kept) return judge(terms, view).reading.time;
  // The counter may have leapt under a marker that is gone. Only another timescale leaves nothing better.
  return lost.is_left_behind(view) ? held_time(terms.model, view.counter) : terms.model.slew.time;
}

}  // namespace

std::optional<LostClock> LostClock::in_copy(const std::filesystem::path& file, std::uint64_t boot) {
  const platform::Descriptor opened{::open(file.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC)};
  EntryCopy copy{};
  if (::pread(opened.get(), &copy, sizeof copy, 0) != sizeof copy || copy.boot != boot) return std::nullopt;
  const Entry last = copy.load();
  if (last.is_blank() || !last.terms.is_set()) return std::nullopt;
  return LostClock{last, copy.tick_scale};
}

Terms LostClock::not_below(Terms first, const Pair& pair, const View& view) const {
  const Line line{view.counter, time_of(*this, pair), {Rate::kOne}};
  if (first.is_set() && held_time(first.model, view.counter) >= line.time) return first;
  const bool elsewhere = first.timescale != last.terms.timescale;
  first.model = {
      .target = line,
      .slew = line,
      .ceiling = Status::kHoldover,
      .epoch = elsewhere ? last.terms.timescale + pair.page.header.epoch_offset : first.model.epoch,
      .free_running = true};
  first.timescale = last.terms.timescale;
  first.follows_host = first.follows_host && !elsewhere;
  first.disruptions = std::max(first.disruptions, 1U);
  return first;
}

}  // namespace cotime::clock
