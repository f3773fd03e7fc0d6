#include "sim/virtual/translations.h"

#include "servo/rounds/timetable.h"

namespace cotime::sim {
namespace {

using namespace std::chrono_literals;

// The model's figures for what the real daemon does: it reads the system clock near the middle of a bracket,
// and asks the kernel for its report now and then.
constexpr Range kHalfBracketNs{25, 45};
constexpr Range kOffMiddleNs{-10, 10};
constexpr Nanos kReportPeriod = 250ms;

}  // namespace

Translations::Translations(const Scenario& scenario, std::uint64_t timescale, Outages& outages,
                           TranslationLog& log)
    : limit_ppm_(scenario.on_tai ? 0 : scenario.steering_limit_ppm),
      timescale_(timescale),
      outages_(outages),
      clock_(scenario),
      random_(scenario.seed,
              {kMachineStream, scenario.guests.size()}),  // The same for each guest of the host.
      next_sample_(rounds::kTick),
      probe_(scenario,
             {kVirtualStart, [this] { return now_; },
              [this](clock::Scale scale, const cotime_reading& reading, cotime_reading& result) {
                return clock::Translator(page_, scale).from_reference(reading, result);
              }},
             log) {}

void Translations::judge(Nanos now, const clock::Reading& reading, std::uint64_t epoch) {
  for (now_ = now; next_sample_ < now; next_sample_ += rounds::kTick) take_sample(next_sample_);
  probe_.translate(
      kVirtualStart + now,
      {ns(reading.time), reading.error.count(), static_cast<std::int32_t>(reading.status), 0, epoch},
      kVirtualStart + now);
}

void Translations::take_sample(Nanos at) {
  if (outages_.silence(at) != nullptr) return model_.reset();
  if (outages_.stop(at) != nullptr) return;
  if (!model_) model_.emplace(limit_ppm_);
  const auto draw = [&](Range range) { return Nanos{static_cast<std::int64_t>(random_.within(range))}; };
  const Nanos half = draw(kHalfBracketNs);
  const Nanos read = at + draw(kOffMiddleNs);
  const Nanos reported = at / kReportPeriod * kReportPeriod;
  const host::SystemClockSample seen{
      kVirtualStart + at - half, kVirtualStart + at + half, clock_.utc(read),
      std::chrono::round<std::chrono::seconds>(clock_.tai(read) - clock_.utc(read))};
  if (!model_->add(seen, {.calendar = clock_.calendar(reported)}, timescale_)) return;
  const records::Translation& translation = model_->translation();
  page_.publish(transport::Snapshot<records::Translation>::of(translation), translation.segment);
}

}  // namespace cotime::sim
