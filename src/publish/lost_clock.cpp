#include "publish/lost_clock.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <array>

#include "base/errors.h"
#include "platform/descriptor.h"

namespace cotime::clock {
namespace {

// What its readers see at this moment.
View view_of(const LostClock& lost, const Pair& pair) {
  View view = pair.look(lost.last.terms.markers.signal);
  if (lost.tick_scale > LostClock::kUnknownScale) view.counter = platform::Counter(lost.tick_scale).now();
  return view;
}

// What they make of it.
HostTime time_of(const LostClock& lost, const View& view) {
  const Terms& terms = lost.last.terms;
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

void LostClock::label(const std::filesystem::path& file, std::uint64_t boot) {
  static_assert(offsetof(EntryCopy, tick_scale) == offsetof(EntryCopy, boot) + sizeof boot);
  const std::array words{boot, kUnknownScale};
  const auto opened = platform::Descriptor::open(file, O_WRONLY | O_NONBLOCK);
  if (::pwrite(opened.get(), words.data(), sizeof words, offsetof(EntryCopy, boot)) != sizeof words)
    throw_errno("cannot write " + file.string());
}

Terms LostClock::not_below(Terms first, const Pair& pair, const View& view) const {
  const View theirs = view_of(*this, pair);
  const Line line{view.counter, time_of(*this, theirs), {Rate::kOne}};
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
  if (region_kept) inherit_tie(first, last.terms, theirs, pair.notes.counter.now());
  return first;
}

}  // namespace cotime::clock
