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

Recorder::Recorder(const Setting& setting, Machines& machines, Evidence& evidence)
    : setting_(setting),
      machines_(machines),
      evidence_(evidence),
      saves_(
          std::ranges::any_of(setting.scenario.events, [](const Event& event) { return event.as<Save>(); })),
      inquiries_(machines.guests.size()) {
  evidence.guests.resize(machines.guests.size());
  evidence.host = setting.placement.facts();
  evidence.hits.resize(setting.scenario.events.size());
}

void Recorder::poll() {
  if (evidence_.host) evidence_.host->start = setting_.shared.start;  // Not known until second 0.
  const Nanos now = setting_.shared.now();
  const bool samples_paths = now >= next_path_sample_;
  if (samples_paths)
    next_path_sample_ =
        now + std::max(kLeastPathGap, setting_.scenario.length / kMostPathSamples) - kPeriod / 2;
  if (now >= setting_.scenario.length / 2 && !std::exchange(past_half_time_, true)) {
    machines_.host.note_half_time();
    for (LiveGuest& guest : machines_.guests) guest.machine.note_half_time();
  }
  machines_.host.look_for_failures(now, evidence_.failures);
  for (std::size_t number = 0; number < machines_.guests.size(); ++number) {
    LiveGuest& guest = machines_.guests[number];
    guest.machine.look_for_failures(now, evidence_.failures);
    if (samples_paths) guest.paths.poll(now, evidence_.guests[number].paths);
    if (saves_) inquire(number, now);
    collect(number);
  }
}

void Recorder::inquire(std::size_t number, Nanos now) {
  LiveGuest& guest = machines_.guests[number];
  Inquiry& inquiry = inquiries_[number];
  if (guest.machine.agent_launches() > inquiry.launches) inquiry = {guest.machine.agent_launches(), now};
  if (inquiry.launched && now >= *inquiry.launched + kInquiryAfter && guest.machine.agent_running())
    guest.calibration.show(std::exchange(inquiry.launched, std::nullopt));
}

void Recorder::collect(std::size_t guest) {
  GuestEvidence& evidence = evidence_.guests[guest];
  setting_.shared.guest(guest).round_starts.drain_into(evidence.round_starts);
  setting_.shared.guest(guest).rounds_due.drain_into(evidence.rounds_due);
  setting_.shared.guest(guest).bursts.drain_into(evidence.exchanges.bursts);
  for (auto& buffer : setting_.shared.guest(guest).firings) buffer.drain_into(evidence.firings);
  machines_.guests[guest].calibration.collect(evidence.calibration);
}

void Recorder::drain() {
  for (std::size_t guest = 0; guest < machines_.guests.size(); ++guest) collect(guest);
}

void Recorder::ask_last_questions() {
  for (LiveGuest& guest : machines_.guests) {
    if (saves_ && guest.machine.agent_running()) guest.calibration.show();
  }
  const Nanos give_up = setting_.shared.now() + kWaitForAnswers;
  const auto answered = [](const LiveGuest& guest) {
    return guest.calibration.idle() || !guest.machine.agent_running();
  };
  while (setting_.shared.now() < give_up && !std::ranges::all_of(machines_.guests, answered)) {
    throw_if_interrupted();
    std::this_thread::sleep_for(kPeriod);
    drain();
  }
}

void Recorder::shut_down() {
  const auto add_hits = [&](const auto& hits) {
    std::ranges::transform(evidence_.hits, hits, evidence_.hits.begin(), std::plus{});
  };
  machines_.host.shut_down(evidence_);
  add_hits(setting_.shared.daemon_hits);
  add_hits(setting_.shared.shared_hits);
  for (std::size_t guest = 0; guest < machines_.guests.size(); ++guest) {
    GuestEvidence& evidence = evidence_.guests[guest];
    machines_.guests[guest].machine.shut_down(evidence);
    collect(guest);
    std::erase_if(evidence.round_starts, [&](Nanos start) { return start >= setting_.scenario.length; });
    const GuestSharedState& shared = setting_.shared.guest(guest);
    for (const TranslationLog& log : shared.translations) evidence.translations.add(log);
    add_hits(shared.agent_hits);
    add_hits(shared.sender_hits);
    std::ranges::sort(evidence.firings, {}, &Firing::turn);
    std::uint64_t lost = shared.round_starts.lost() + shared.rounds_due.lost() + shared.bursts.lost();
    for (const auto& buffer : shared.firings) lost += buffer.lost();
    if (lost > 0) {
      evidence_.failures.push_back(
          fmt::format("{} rounds or firings of guest {} came too fast to be recorded", lost, guest));
    }
  }
}

}  // namespace cotime::sim
