// A guest in a scratch folder: a counter and markers that the test controls, and a page to publish on.
#pragma once

#include <cotime.h>

#include <functional>
#include <memory>
#include <optional>
#include <system_error>

#include "clock/writer.h"
#include "support/scratch_folder.h"

namespace cotime::clock {

using namespace std::chrono_literals;

using Handle = std::unique_ptr<cotime_clock, decltype(&cotime_close)>;

struct Hook : platform::FaultPoints {
  void at(platform::Point point, Path /*path*/, std::uint16_t /*port*/) override {
    if (action) action(point);
  }
  std::function<void(platform::Point)> action;
};

constexpr Rate ppm(double value) {
  return {Rate::kOne + static_cast<std::int64_t>(value * 1e-6 * Rate::kOne)};
}
constexpr Rate times(double factor) { return {static_cast<std::int64_t>(factor * Rate::kOne)}; }

inline constexpr std::array kPublishPoints{platform::Point::kPublishBegin, platform::Point::kPublishWritten,
                                           platform::Point::kPublishFlipped,
                                           platform::Point::kPublishSettling, platform::Point::kPublishEnd};

// The counter stands still between calls of advance(), unless it is made to run.
enum class Ticking : bool { kByHand, kRunning };

class Rig {
 public:
  static constexpr Nanos kStart = 1000s;
  static constexpr std::uint64_t kEpoch = 7;

  explicit Rig(Ticking ticking = Ticking::kByHand) {
    struct {
      platform::CounterHeader header;
      platform::CounterSegment segment;
    } file{{platform::CounterHeader::kMagic, platform::ordered_ticks(), 40, 1, {kStart.count()}},
           {0, ticking == Ticking::kRunning ? platform::nominal_tick_scale() : 0}};
    counter_ = make(sources.counter, {reinterpret_cast<const char*>(&file), sizeof file});
    vmclock_ = make(sources.vmclock, "VCLK");
    replace_region();
    start_agent();
  }

  void start_agent() {
    writer.reset();
    writer.emplace(page, sources, hook);
  }

  void replace_region() {
    std::filesystem::remove(sources.region);
    region_ = make(sources.region, "");
  }

  [[nodiscard]] Handle open() const {
    cotime_clock* clock = nullptr;
    if (const int failure = cotime_open(page.c_str(), &clock))
      throw std::system_error(-failure, std::generic_category());
    return {clock, cotime_close};
  }

  [[nodiscard]] RawTime counter() const {
    return platform::Counter(counter_->as<platform::CounterHeader>()).now();
  }
  void advance(Nanos span) { counter_->as<platform::CounterHeader>().offset_ns += span.count(); }
  void mark() { ++notice().marker; }
  void mark_by_vmclock() { ++vmclock_->as<records::VmclockPage>().disruption_marker; }
  [[nodiscard]] records::Notice& notice() const {
    return region_->as<records::Notice>(records::kNoticeOffset);
  }

  [[nodiscard]] transport::TranslationPage& translations() const {
    return region_->as<transport::TranslationPage>(transport::kTranslationPageOffset);
  }

  // Sets the clock to `time`, good to 100 ns and ageing by 1 ppm.
  void set(HostTime time = HostTime{5000s}, std::uint64_t epoch = kEpoch) {
    const Line line{writer->next_switch(), time, ppm(0)};
    writer->publish({line, line, kBound, Status::kSynced, epoch});
  }

  // Aims `offset` from where the clock is, and gets there at `rate`.
  void steer(Nanos offset = {}, Rate rate = ppm(0), Status ceiling = Status::kSynced) {
    const RawTime from = writer->next_switch();
    const HostTime time = time_at(writer->current(), from);
    writer->publish(
        {{from, time + offset, ppm(0)}, {from, time, rate}, kBound, ceiling, writer->current().epoch});
  }

  ScratchFolder folder;
  std::filesystem::path page = folder / "clock";
  Sources sources{folder / "counter", folder / "vmclock", folder / "region"};
  Hook hook;
  std::optional<Writer> writer;

 private:
  static constexpr Bound kBound{100ns, {Rate::kOne / 1'000'000}, 0};

  static platform::Mapping make(const std::filesystem::path& path, std::string_view head) {
    platform::create_whole(path, head, 8192, 0644);
    return {path, platform::Access::kWrite};
  }

  std::optional<platform::Mapping> counter_;
  std::optional<platform::Mapping> vmclock_;
  std::optional<platform::Mapping> region_;
};

inline cotime_reading now(const Handle& clock) { return cotime_now(clock.get()); }

inline bool distrusted(const cotime_reading& reading) {
  return reading.status == COTIME_HOLDOVER && reading.error_ns == COTIME_UNBOUNDED;
}

}  // namespace cotime::clock
