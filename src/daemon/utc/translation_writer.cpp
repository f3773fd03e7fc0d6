#include "daemon/utc/translation_writer.h"

#include <utility>

#include "common/base/kernel_clocks.h"
#include "protocol/transport/deadline_store.h"

namespace cotime::host {
namespace {

// For want of notes. A guest can write over its own copy, so the majority's stands.
records::Translation left_in(const PortTable& port_table) {
  records::Translation leader;
  int lead = 0;
  for (const Member& member : port_table.members) {
    const auto copy = member.region().translations.last_published();
    if (!copy) continue;
    if (lead == 0) leader = *copy;
    lead += copy->segment.until == leader.segment.until ? 1 : -1;
  }
  return leader;
}

}  // namespace

std::optional<SourceAnswer> SharedWriterState::hear_source(HostTime now) {
  auto answer = answers->read();
  if (!answer || answer->number == 0) return answer;
  if (answer->number != answer_heard) {
    heard_at = now - (read_clock(CLOCK_BOOTTIME) - answer->made);
    answer_heard = answer->number;
    reference.news().notes->time_daemon.write(answer->expected);
  }
  answer->source.heard = heard_at;
  return answer;
}

TranslationWriter::TranslationWriter(SharedWriterState& writer_state, std::size_t number,
                                     const WritersStart& start)
    : writer_state_(writer_state),
      number_(number + (writer_state.role == Role::kStandby ? kResponders : 0)),
      state_(start.state),
      version_(start.version),
      has_inherited_(start.has_inherited) {
  if (start.goes_on) adopt(start.state);
}

void TranslationWriter::adopt(const SystemClockState& state) {
  state_ = state;
  unfinished_ = state.published;
  has_inherited_ = true;
}

// Takes up what another writer has committed. False if there is nothing to go on from. Only the daemon can
// do without, as it must if the notes are damaged or are a dismissed standby's.
bool TranslationWriter::catch_up() {
  const bool is_daemon = writer_state_.role == Role::kDaemon;
  if (const std::uint64_t version = notes_.system_clock.version(); version != version_) {
    const std::uint64_t turn = writer_state_.published.take_turn();
    const auto shared = notes_.system_clock.read(version);
    // A daemon's model outlasts the terms on which it began.
    if (shared &&
        (shared->terms == reference_.news().terms || (is_daemon && shared->origin == state_.origin))) {
      adopt(*shared);
      if (notes_.system_clock.version() == version)
        writer_state_.published.write(turn, {state_.published, state_.counter.dropouts()});
    } else if (!is_daemon || notes_.system_clock.version() != version) {
      return false;
    }
    version_ = version;
  }
  return has_inherited_ || is_daemon;
}

// The first try runs on cold caches, and any may be interrupted.
std::optional<SystemClockSample> TranslationWriter::take_sample() const {
  constexpr int kTries = 4;
  std::optional<SystemClockSample> best;
  Nanos quickest = kUnbounded;
  HostTime before = reference_.now();
  for (int attempt = 0; attempt < kTries; ++attempt) {
    const Nanos utc = writer_state_.clock.utc();
    const HostTime after = reference_.now();
    const Nanos tai = writer_state_.clock.tai();
    const HostTime end = reference_.now();
    if (ns(before) >= 0 && before <= after && after <= end && end - before < quickest) {
      quickest = end - before;
      // The kernel keeps the two a whole number of seconds apart.
      best = {before, after, utc, std::chrono::round<std::chrono::seconds>(tai - utc), reference_.settable()};
    }
    before = end;
  }
  return best;
}

void TranslationWriter::keep(HostTime now, const PortTable& port_table, Nanos apart) {
  if (!catch_up() || std::chrono::abs(now - state_.sampled) < apart) return;
  state_.sampled = now;
  const auto seen = take_sample();
  SystemClockModel& model = state_.model;
  model.note(writer_state_.clock.setting());
  kernel_ = writer_state_.kernel.read().value_or(kernel_);
  if (!seen) return;
  hear_source(seen->after, port_table);
  kernel_.awaits_first_steps = word_.awaits_first_steps();
  if (!model.add(*seen, kernel_, reference_.timescale())) return;
  if (const auto& setting = model.setting()) state_.boot = seen->before - (seen->utc - setting->least);
  publish(port_table);
}

void TranslationWriter::break_off(const PortTable& port_table) {
  if (!catch_up()) return;
  state_.model.note(writer_state_.clock.setting());
  if (!state_.model.break_off()) return;
  word_ = {state_.published.source, state_.published.quality};
  publish(port_table);
}

void TranslationWriter::hear_source(HostTime now, const PortTable& port_table) {
  const records::Translation last = has_inherited_ ? state_.published : left_in(port_table);
  SourceWord word{last.source, last.quality};
  if (last.segment.timescale != reference_.timescale()) {
    // Its date means nothing now. Without notes, it may be another host's, which a VM has brought.
    word.source.heard = HostTime::max();
    if (!has_inherited_) word = SourceWord::at_boot();
  }
  answer_ = writer_state_.hear_source(now).value_or(answer_);
  word_ = word.after(answer_, now, writer_state_.declared_ppm);
}

// Adds to the model's translation what the counter of dropouts and the time daemon say.
void TranslationWriter::complete_translation(const PortTable& port_table) {
  records::Translation& translation = state_.published = state_.model.translation();
  translation.steering_limit_ppm =
      writer_state_.declared_ppm;  // The model's is 0 against the kernel's steered clocks.

  UtcDropoutCounter& counter = state_.counter;
  if (!std::exchange(has_inherited_, true)) counter.inherit(left_in(port_table));
  counter.rebase(translation.segment, state_.boot);
  static_cast<void>(counter.add(translation, !port_table.members.empty()));
  translation.utc_dropouts = counter.dropouts().count;

  translation.source = word_.source;
  translation.quality = word_.quality;
  translation.standing = word_.standing(kernel_.word);
  // A program that tells the kernel that it keeps the clock is a time daemon, though it cannot be asked. The
  // warning must not end when that program dies or loses its server.
  if (answer_.found_nobody) {
    state_.has_unknown_keeper |= translation.standing.synchronized != 0;
    if (state_.has_unknown_keeper) translation.source.state = records::SourceState::kUnreachable;
  }
}

void TranslationWriter::publish(const PortTable& port_table) {
  complete_translation(port_table);
  state_.terms = reference_.news().terms;
  const std::uint64_t turn = writer_state_.published.take_turn();
  const auto version = notes_.system_clock.commit(number_, version_, state_);
  if (!version) return;  // Another writer has looked meanwhile.
  version_ = *version;
  writer_state_.published.write(turn, {state_.published, state_.counter.dropouts()});

  using Snapshot = transport::Snapshot<records::Translation>;
  const auto unfinished = std::exchange(unfinished_, std::nullopt);
  const records::Translation& translation = state_.published;
  const records::Segment& segment = translation.segment;
  const auto snapshot = Snapshot::of(translation);
  for (const Member& member : port_table.members) {
    if (writer_state_.role == Role::kStandby && member.region().host_status.timescale != segment.timescale)
      continue;
    transport::TranslationPage& page = member.region().translations;
    auto last = unfinished ? page.last_published() : std::nullopt;
    if (last && last->segment.timescale != segment.timescale) last.reset();
    // A page that missed a sample would have a gap in its history.
    if (last && unfinished && last->segment.until < unfinished->segment.until &&
        !show(page, Snapshot::of(*unfinished), unfinished->segment))
      return;
    if (!show(page, snapshot, segment)) return;
  }
}

// False once another writer has committed a later sample. That is checked before each word is stored, and a
// thread that is held up in between drops the word.
bool TranslationWriter::show(transport::TranslationPage& page,
                             const transport::Snapshot<records::Translation>& snapshot,
                             const records::Segment& segment) const {
  constexpr int kAttempts = 8;  // A guest can cause hold-ups, by cutting its region short.
  const std::atomic<std::uint64_t>& version = notes_.system_clock.version();
  const auto copy = [&](void* to, const void* from, std::size_t count) {
    return transport::DeadlineStore::copy(to, from, count, version, version_);
  };
  const bool is_standby = writer_state_.role == Role::kStandby;
  for (int attempt = 0; attempt < kAttempts && version == version_; ++attempt) {
    transport::DeadlineStore::watch();
    // A daemon that has other notes cannot dismiss the standby, and shares no version with it.
    if (is_standby && page.has_passed(segment)) return true;
    if (page.publish(snapshot, segment, copy)) return true;
  }
  return version == version_;
}

}  // namespace cotime::host
