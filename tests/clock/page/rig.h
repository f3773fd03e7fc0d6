// A guest in a scratch folder: a counter and markers that the test controls, and a page to publish on.
#pragma once

#include <cotime.h>
#include <fcntl.h>

#include <functional>
#include <memory>
#include <optional>
#include <system_error>

#include "clock/publish/publisher.h"
#include "protocol/regions/regions.h"
#include "protocol/regions/repair.h"
#include "protocol/transport/marking.h"
#include "support/scratch_folder.h"

namespace cotime::clock {

using namespace std::chrono_literals;

using Handle = std::unique_ptr<cotime_clock, decltype(&cotime_close)>;

struct Hook : platform::FaultPoints {
  void at(platform::Point point, Path /*path*/, std::uint16_t /*port*/) override {
    if (action) action(point);
  }
  void took_snapshot(platform::SnapshotPoint /*look*/) override {
    if (after_snapshot) after_snapshot();
  }
  // Otherwise a hold-up of the test would void an offer, and the next would take over later than kLead.
  Nanos real_time(Nanos by_counter) override { return counter_stands ? 1h : by_counter; }
  bool counter_stands = false;
  std::function<void(platform::Point)> action;
  std::function<void()> after_snapshot;
};

constexpr Rate ppm(double value) {
  return {Rate::kOne + static_cast<std::int64_t>(value * 1e-6 * Rate::kOne)};
}
constexpr Rate times(double factor) { return {static_cast<std::int64_t>(factor * Rate::kOne)}; }

inline constexpr std::array kPublishPoints{platform::Point::kPublishBegin, platform::Point::kPublishWritten,
                                           platform::Point::kPublishFlipped, platform::Point::kPublishEnd};

// The counter stands still between calls of advance(), unless it is made to run.
enum class Ticking : bool { kByHand, kRunning };

class Rig {
 public:
  static constexpr Nanos kStart = 1000s;
  static constexpr std::uint64_t kEpoch = 7;
  static constexpr std::uint64_t kTimescale = 70;

  explicit Rig(Ticking ticking = Ticking::kByHand) {
    struct {
      platform::CounterHeader header;
      platform::CounterSegment segment;
    } file{{platform::CounterHeader::kMagic, platform::ordered_ticks(), 40, 1, {kStart.count()}},
           {0, ticking == Ticking::kRunning ? platform::nominal_tick_scale() : 0}};
    counter_ = make(sources.counter, {reinterpret_cast<const char*>(&file), sizeof file});
    hook.counter_stands = ticking == Ticking::kByHand;
    vmclock_ = make(sources.vmclock, "VCLK");
    std::filesystem::create_directory(sources.state);
    replace_region();
    start_agent();
  }

  void start_agent() {
    writer.reset();
    writer = std::make_unique<Publisher>(page, sources, hook);
  }

  void replace_region() {
    std::filesystem::remove(sources.region);
    region_ = make(sources.region, "");
    host_status().serve(timescale, records::HostStatus::kUnknownReference);
  }

  // As `cotime mark` does first, where a daemon has run.
  void repair_region() const {
    const auto lock =
        platform::Descriptor::open(make(regions::daemon_lock_path(folder.path()), "").path(), O_RDWR);
    regions::note_reference(lock, timescale, records::HostStatus::kUnknownReference);
    regions::repair_region(sources.region, folder.path());
  }

  // As the agent's main thread does, and then its timing thread.
  bool mend() {
    const bool mended = writer->mend(sources.region);
    if (mended) advance(kLead);
    found = writer->check();
    return mended;
  }

  [[nodiscard]] Disruption follow_region() {
    mend();
    return found;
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
  // Where a model that is made now takes over, whether or not the agent has looked since time last passed.
  [[nodiscard]] RawTime next_switch() const {
    if (sources.counter.empty()) return writer->next_switch();  // The page is on the machine's own counter.
    return writer->current().ceiling != Status::kUnsynced ? std::max(counter(), writer->next_switch())
                                                          : counter();
  }
  // The reference, which agrees with the clock as it was last set.
  [[nodiscard]] HostTime truth() const { return host_time(ns(counter())) + truth_less_counter_; }

  // Time passes for both; for the counter alone; and for the reference alone.
  void advance(Nanos span) { counter_->as<platform::CounterHeader>().offset_ns += span.count(); }
  void jump(Nanos span) {
    advance(span);
    freeze(-span);
  }
  void freeze(Nanos span) { truth_less_counter_ += span; }

  void publish_host_time() const { host_status().host_time_ns = ns(truth()); }
  void mark() const { mark(truth()); }
  // `date` is the host's time.
  void mark(HostTime date) const {
    transport::raise_marker(host_status(), [&] { return records::Dated{timescale, date}; });
  }
  void mark_undated() const {
    transport::raise_marker(host_status(), [] { return records::Dated{}; });
  }
  void mark_by_vmclock() { ++vmclock_->as<records::VmclockPage>().disruption_marker; }
  [[nodiscard]] records::HostStatus& host_status() const {
    return region_->as<records::HostStatus>(records::kHostStatusOffset);
  }

  [[nodiscard]] auto& host_consent() const {
    return region_->as<decltype(Page::consent)>(offsetof(transport::GuestRegion, consent));
  }

  [[nodiscard]] transport::TranslationPage& translations() const {
    return region_->as<transport::TranslationPage>(transport::kTranslationPageOffset);
  }

  // Sets the clock to `time`, good to 100 ns and ageing by 1 ppm. A new epoch that is not ahead has consent.
  void set(HostTime time = HostTime{5000s}, std::uint64_t epoch = kEpoch) {
    const Line line{next_switch(), time, ppm(0)};
    truth_less_counter_ = time.time_since_epoch() - line.anchor.time_since_epoch();
    ClockModel model{line, line, kBound, Status::kSynced, epoch};
    model.by_consent = time <= held_time(writer->current(), line.anchor) ? 1 : 0;
    const bool bends = writer->current().ceiling != Status::kUnsynced && model.by_consent == 0;
    bends ? publish(model) : static_cast<void>(writer->publish(model));
    if (writer->take_call_for_mending()) mend();
  }

  // And waits for the model to take over.
  void publish(const ClockModel& model) {
    writer->publish(model);
    advance(kLead);
  }

  // As after an exchange: it aims at the reference.
  void resync() {
    const Nanos offset = truth() - time_at(writer->current(), next_switch());
    steer(offset, offset < 0ns ? times(0.5) : times(2));
  }

  // As a round without one.
  void run_free() {
    const RawTime from = next_switch();
    const Line line{from, time_at(writer->current(), from), ppm(0)};
    publish({.target = line,
             .slew = line,
             .ceiling = Status::kHoldover,
             .epoch = writer->current().epoch,
             .checked_at = raw_time(kStart.count()),
             .free_running = true});
  }

  // Aims `offset` from where the clock is, and gets there at `rate`.
  void steer(Nanos offset = {}, Rate rate = ppm(0), Status ceiling = Status::kSynced) {
    const RawTime from = next_switch();
    const HostTime time = time_at(writer->current(), from);
    publish({{from, time + offset, ppm(0)}, {from, time, rate}, kBound, ceiling, writer->current().epoch});
  }

  std::uint64_t timescale = kTimescale;  // The host's.
  ScratchFolder folder;
  std::filesystem::path page = folder / "clock";
  Sources sources{folder / "counter", folder / "vmclock", folder / "region", folder / "state"};
  Disruption found = Disruption::kNone;  // By the last mend().
  Hook hook;
  std::unique_ptr<Publisher> writer;

 private:
  static constexpr Bound kBound{100ns, {Rate::kOne / 1'000'000}, 0};

  static platform::Mapping make(const std::filesystem::path& path, std::string_view head) {
    platform::create_whole(path, head, 8192, 0644);
    return {path, platform::Access::kWrite};
  }

  Nanos truth_less_counter_{};
  std::optional<platform::Mapping> counter_;
  std::optional<platform::Mapping> vmclock_;
  std::optional<platform::Mapping> region_;
};

inline int open_result(const std::filesystem::path& path) {
  cotime_clock* clock = nullptr;
  const int result = cotime_open(path.c_str(), &clock);
  cotime_close(clock);
  return result;
}

inline cotime_reading converted(const Handle& clock, const cotime_stamp& stamp) {
  cotime_reading reading{};
  cotime_convert(clock.get(), &stamp, 1, &reading);
  return reading;
}

inline cotime_reading now(const Handle& clock) { return cotime_now(clock.get()); }

inline bool distrusted(const cotime_reading& reading) {
  return reading.status == COTIME_HOLDOVER && reading.error_ns == COTIME_UNBOUNDED;
}

}  // namespace cotime::clock
