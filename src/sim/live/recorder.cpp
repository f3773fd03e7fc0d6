#include "sim/live/recorder.h"

#include <fmt/format.h>

#include <algorithm>
#include <thread>
#include <utility>

#include "sim/live/janitor.h"

namespace cotime::sim {
namespace {

using namespace std::chrono_literals;

constexpr Nanos kLeastPathGap = 100ms;
constexpr int kMostPathSamples = 1000;
constexpr Nanos kInquiryAfter = 300ms;
constexpr Nanos kWaitForAnswers = 5s;

}  // namespace

Recorder::Recorder(const Setting& setting, Cast& cast, Evidence& evidence)
    : setting_(setting),
      cast_(cast),
      evidence_(evidence),
      saves_(
          std::ranges::any_of(setting.scenario.events, [](const Event& event) { return event.as<Save>(); })),
      inquiries_(cast.guests.size()) {
  evidence.guests.resize(cast.guests.size());
  evidence.host = setting.placement.facts();
  evidence.hits.resize(setting.scenario.events.size());
}

void Recorder::poll() {
  if (evidence_.host) evidence_.host->start = setting_.board.start;  // Not known until second 0.
  const Nanos now = setting_.board.now();
  const bool samples_paths = now >= next_path_sample_;
  if (samples_paths)
    next_path_sample_ =
        now + std::max(kLeastPathGap, setting_.scenario.length / kMostPathSamples) - kPeriod / 2;
  if (now >= setting_.scenario.length / 2 && !std::exchange(past_half_time_, true)) {
    cast_.host.note_half_time();
    for (CastGuest& guest : cast_.guests) guest.machine.note_half_time();
  }
  cast_.host.look_for_failures(now, evidence_.failures);
  for (std::size_t number = 0; number < cast_.guests.size(); ++number) {
    CastGuest& guest = cast_.guests[number];
    guest.machine.look_for_failures(now, evidence_.failures);
    if (samples_paths) guest.paths.poll(now, evidence_.guests[number].paths);
    if (saves_) inquire(number, now);
    collect(number);
  }
}

void Recorder::inquire(std::size_t number, Nanos now) {
  CastGuest& guest = cast_.guests[number];
  Inquiry& inquiry = inquiries_[number];
  if (guest.machine.agent_launches() > inquiry.launches) inquiry = {guest.machine.agent_launches(), now};
  if (inquiry.launched && now >= *inquiry.launched + kInquiryAfter && guest.machine.agent_running())
    guest.calibration.show(std::exchange(inquiry.launched, std::nullopt));
}

void Recorder::collect(std::size_t guest) {
  GuestEvidence& evidence = evidence_.guests[guest];
  setting_.board.guest(guest).round_starts.drain_into(evidence.round_starts);
  setting_.board.guest(guest).rounds_due.drain_into(evidence.rounds_due);
  setting_.board.guest(guest).bursts.drain_into(evidence.exchanges.bursts);
  for (auto& tape : setting_.board.guest(guest).firings) tape.drain_into(evidence.firings);
  cast_.guests[guest].calibration.collect(evidence.calibration);
}

void Recorder::drain() {
  for (std::size_t guest = 0; guest < cast_.guests.size(); ++guest) collect(guest);
}

void Recorder::ask_last_questions() {
  for (CastGuest& guest : cast_.guests) {
    if (saves_ && guest.machine.agent_running()) guest.calibration.show();
  }
  const Nanos give_up = setting_.board.now() + kWaitForAnswers;
  const auto answered = [](const CastGuest& guest) {
    return guest.calibration.idle() || !guest.machine.agent_running();
  };
  while (setting_.board.now() < give_up && !std::ranges::all_of(cast_.guests, answered)) {
    throw_if_interrupted();
    std::this_thread::sleep_for(kPeriod);
    drain();
  }
}

void Recorder::shut_down() {
  const auto add_hits = [&](const auto& hits) {
    std::ranges::transform(evidence_.hits, hits, evidence_.hits.begin(), std::plus{});
  };
  cast_.host.shut_down(evidence_);
  add_hits(setting_.board.daemon_hits);
  add_hits(setting_.board.shared_hits);
  for (std::size_t guest = 0; guest < cast_.guests.size(); ++guest) {
    GuestEvidence& evidence = evidence_.guests[guest];
    cast_.guests[guest].machine.shut_down(evidence);
    collect(guest);
    std::erase_if(evidence.round_starts, [&](Nanos start) { return start >= setting_.scenario.length; });
    const GuestBoard& board = setting_.board.guest(guest);
    for (const TranslationLog& log : board.translations) evidence.translations.add(log);
    add_hits(board.agent_hits);
    add_hits(board.sender_hits);
    std::ranges::sort(evidence.firings, {}, &Firing::turn);
    std::uint64_t lost = board.round_starts.lost() + board.rounds_due.lost() + board.bursts.lost();
    for (const auto& tape : board.firings) lost += tape.lost();
    if (lost > 0) {
      evidence_.failures.push_back(
          fmt::format("{} rounds or firings of guest {} came too fast to be recorded", lost, guest));
    }
  }
}

}  // namespace cotime::sim
