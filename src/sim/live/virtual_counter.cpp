#include "sim/live/virtual_counter.h"

#include <algorithm>
#include <bit>
#include <string>
#include <thread>

#include "common/platform/machine.h"
#include "protocol/records/host_status.h"
#include "protocol/transport/identity.h"
#include "sim/injector/workspace.h"
#include "sim/live/mapped_file.h"

namespace cotime::sim {
namespace {

constexpr int kLeastSegmentShift = 23;  // About 3 ms.
constexpr int kMostSegmentBits = 17;    // So a file has at most 2 MiB.
constexpr std::size_t kPageSize = 4096;

template <class T>
std::string_view bytes_of(const T* items, std::size_t count = 1) {
  return {reinterpret_cast<const char*>(items), count * sizeof(T)};
}

platform::Mapping make_counter(const std::filesystem::path& path, const Oscillator& oscillator,
                               const SharedState& shared, Nanos length) {
  const int shift = std::max(kLeastSegmentShift,
                             static_cast<int>(std::bit_width(shared.ticks_in(length))) - kMostSegmentBits);
  // A segment has the mean frequency of its span. The file lags by one, so no change comes before its time.
  const Nanos lag{platform::ticks_to_ns(std::uint64_t{1} << shift, shared.tick_scale)};
  const auto segments = oscillator.counter_segments(shared.tick_scale, shift, -lag);
  const platform::CounterHeader header{.magic = platform::CounterHeader::kMagic,
                                       .segment_shift = static_cast<std::uint64_t>(shift),
                                       .segment_count = segments.size()};
  const auto content = std::string(bytes_of(&header)).append(bytes_of(segments.data(), segments.size()));
  return make_mapped_file(path, content, content.size());
}

platform::Mapping make_vmclock(const std::filesystem::path& path) {
  constexpr std::uint8_t kNoCounter = 0xFF;
  const records::VmclockPage page{
      .magic = records::VmclockPage::kMagic, .size = kPageSize, .version = 1, .counter_id = kNoCounter};
  return make_mapped_file(path, bytes_of(&page), kPageSize);
}

struct Crossing {
  std::uint64_t ticks = 0;
  HostTime time;
};

// The narrowest of many brackets.
Crossing cross_clocks() {
  Crossing best;
  std::uint64_t narrowest = UINT64_MAX;
  for (int i = 0; i < 1000; ++i) {
    const std::uint64_t before = platform::ordered_ticks();
    const HostTime time = true_now();
    const std::uint64_t width = platform::ordered_ticks() - before;
    if (width >= narrowest) continue;
    narrowest = width;
    best = {before + width / 2, time};
  }
  return best;
}

}  // namespace

std::uint64_t measure_tick_scale() {
  const Crossing first = cross_clocks();
  std::this_thread::sleep_for(std::chrono::milliseconds{100});
  const Crossing last = cross_clocks();
  const auto elapsed = static_cast<Uint128>((last.time - first.time).count());
  return static_cast<std::uint64_t>((elapsed << platform::kTickShift) / (last.ticks - first.ticks));
}

VirtualCounter::VirtualCounter(const std::filesystem::path& machine, const Oscillator& oscillator,
                               const SharedState& shared, Nanos length)
    : tick_scale_(shared.tick_scale),
      counter_(make_counter(Workspace::counter(machine), oscillator, shared, length)),
      vmclock_(make_vmclock(Workspace::vmclock(machine))) {
  let_all_read(Workspace::counter(machine));
  let_all_read(Workspace::vmclock(machine));
  keep_from_children(counter_);
  keep_from_children(vmclock_);
}

std::span<platform::CounterSegment> VirtualCounter::segments_from(std::uint64_t elapsed) const {
  platform::CounterHeader& file = header();
  return std::span(reinterpret_cast<platform::CounterSegment*>(&file + 1), file.segment_count)
      .subspan(std::min(elapsed >> file.segment_shift, file.segment_count - 1));
}

records::StatedRate VirtualCounter::rate() const {
  const std::uint64_t scale = segments_from(platform::ordered_ticks() - header().origin_ticks).front().scale;
  return {.ratio = scale >> (platform::kTickShift - records::StatedRate::kShift),
          .rounding = 1,
          .host_boot = transport::identity_of(platform::boot_id())};
}

void VirtualCounter::step_frequency(double ppm) {
  platform::CounterHeader& file = header();
  const std::uint64_t elapsed = platform::ordered_ticks() - file.origin_ticks;
  const auto rest = segments_from(elapsed);
  const std::uint64_t index = file.segment_count - rest.size();
  const auto into_segment = [&] {
    return Nanos{platform::ticks_to_ns(elapsed - (index << file.segment_shift), rest.front().scale)};
  };
  const Nanos before = into_segment();
  sim::step_frequency(rest, tick_scale_, static_cast<int>(file.segment_shift), ppm);
  add(before - into_segment());
}

void VirtualCounter::bump_marker() { ++vmclock_.as<records::VmclockPage>().disruption_marker; }

}  // namespace cotime::sim
