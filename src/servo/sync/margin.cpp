#include "servo/sync/margin.h"

#include "clock/page/margin.h"
#include "servo/sync/steering.h"

namespace cotime::sync {
namespace {

using namespace std::chrono_literals;
using clock::ClockModel;
using clock::kRoundingRoom;

// The share of the room between the middle's bound and the limit that the clock may use. The rest is for a
// model that is published late, and for translations.
constexpr double kUsableRoom = 0.8;

}  // namespace

Margin::Margin(const Evidence& evidence, const Proved& proved, std::uint64_t epoch, double frequency)
    : evidence_(evidence), proved_(proved), epoch_(epoch), frequency_(frequency) {
  ClockModel middle = evidence.model_along({proved.at, proved.offset.middle(), frequency}, proved, epoch);
  middle.bound.initial += kRoundingRoom;
  end_ = std::max(synced_end(middle), proved.at);
}

// What is still to be slewed counts as error. So from the middle, |aim| + |aim - clock| must fit in the room.
double Margin::within_reach(double wanted, double clock) const {
  const double usable = kUsableRoom * room();
  if (usable <= 0) return wanted;
  const double middle = proved_.offset.middle();
  const double from = std::clamp(clock - middle, -usable, usable);
  return middle + std::clamp(wanted - middle, (from - usable) / 2, (from + usable) / 2);
}

std::optional<ClockModel> Margin::synced_model(double offset, const ClockModel& current,
                                               bool promised) const {
  // The promise is in the clock's own time, which the new model may put back by the rounding.
  const RawTime end = promised ? std::max(end_, synced_end(current) + 2 * kRoundingRoom) : end_;
  const double span = real(end - proved_.at);
  if (span <= 0) return std::nullopt;

  // Room is left at the end only if a shared oscillator's trust runs out first.
  const double growth = (proved_.frequency.farthest_from(frequency_) + proved_.drift * span / 2) * span;
  const double left = std::max(room() - growth - 3 * real(kRoundingRoom), 0.0);
  // A clock that keeps off the middle frequency must not make for the middle offset either.
  const double aside = frequency_ == proved_.frequency.middle() ? offset - proved_.offset.middle() : 0;
  const double frequency = frequency_ - (aside - std::clamp(aside, -left, left)) / span;

  ClockModel model = evidence_.model_along({proved_.at, offset, frequency}, proved_, epoch_);
  model = joined_gently(tightened_until(model, end, proved_, evidence_.origin()), current);
  model.ceiling = clock::Status::kSynced;
  if (reading_at(model, proved_.at).error >= kSyncedLimit) return std::nullopt;
  if (promised && synced_until(model) < synced_until(current)) return std::nullopt;
  return model;
}

std::optional<ClockModel> Margin::step_to_the_middle(const ClockModel& current, double clock) const {
  const double error = real(reading_at(current, proved_.at).error);
  Proved both = proved_;
  both.offset = proved_.offset.intersect({clock - error, clock + error});
  if (room() <= 0 || both.offset.empty()) return std::nullopt;
  Margin narrower(evidence_, both, epoch_, frequency_);
  // The promise is in the clock's own time, which the step may put back.
  narrower.end_ = std::min(narrower.end_, synced_end(current) + kSyncedLimit);
  const double middle = both.offset.middle();
  // A step to the middle of both costs no room, wherever the clock is.
  const double aim = std::abs(clock - middle) > kUsableRoom * narrower.room()
                         ? middle
                         : narrower.within_reach(proved_.offset.middle(), clock);
  return narrower.synced_model(aim, current, true);
}

}  // namespace cotime::sync
