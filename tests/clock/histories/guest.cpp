#include "clock/histories/guest.h"

#include <ucontext.h>

#include <bit>
#include <cmath>
#include <cstring>
#include <map>
#include <random>

#include "clock/page/epoch.h"
#include "clock/page/handle.h"
#include "clock/page/writer.h"
#include "protocol/transport/deadline_store.h"

namespace cotime::histories {
namespace {

using namespace std::chrono_literals;
using namespace clock;
using records::Signal;

// Readers come in two teams of three. Two of a team share a handle, and the third opens one for each read.
constexpr int kTeams = 2;
constexpr int kReaders = 3 * kTeams;
constexpr int kAgent = kReaders;
constexpr int kMostPages = 4;
constexpr int kTurns = 1000;

struct FileSet {
  Page page;
  Ceiling ceiling;
  Latest latest;
  std::atomic<bool> cut;
  bool lost;
};

struct Attachment {
  HandleState handle;
  int files = 0;
};

// All that a snapshot holds. It is copied as bytes.
struct Guest {
  std::array<FileSet, kMostPages> files;
  int named;
  std::array<Attachment, 2 * kTeams * kMostPages> attachments;  // Two threads may follow at once.
  std::size_t attached;
  std::array<Attachment*, kTeams> shared;
  std::array<Attachment, kTeams> fresh;
  std::array<ucontext_t, kReaders + 1> contexts;
  std::array<std::array<std::byte, 32768>, kReaders + 1> stacks;
  bool held_up;  // The agent, since it began to watch its swap.
  Nanos timer_rings;
  bool was_rough;  // The clock, when the agent last steered.
};

// The highest readings, by epoch and in any.
struct Highest {
  std::map<std::uint64_t, std::int64_t> by_epoch;
  std::int64_t in_any = 0;

  void raise(const cotime_reading& reading) {
    in_any = std::max(in_any, reading.time_ns);
    by_epoch[reading.epoch] = std::max(by_epoch[reading.epoch], reading.time_ns);
  }
};

// What a snapshot takes back, since it stays inside the guest.
struct Memories {
  Highest members;
  std::array<Highest, kTeams> handles;
};

struct Sample {
  cotime_reading reading;
  HostTime began;
  HostTime ended;
  int rough_rounds;
};

struct World {
  Plan plan;
  Tally* tally = nullptr;
  std::mt19937_64 dice;
  Nanos elapsed{};
  HostTime start{1'000'000s};
  RawTime counter_start{2'000'000s};
  double speed = 1;      // Of the counter.
  double misjudged = 0;  // The agent's error in that.
  std::uint64_t epochs = 0;
  bool daemon = true;
  bool agent = true;
  bool consent = false;
  bool calm = false;
  bool blind_handover = false;  // A ceiling was destroyed, so the next page could not know it.
  int rough_rounds = 0;         // That found the clock in HOLDOVER, where it may slew quickly.
  int marking = 0;              // Steps that are left of it.
  std::array<int, kReaders + 1> stalled_until{};
  std::optional<RawTime> saved_at;
  Memories memories;
  Memories saved_memories;
  Highest synced;  // These may have left the guest, so no revert takes them back.
  std::optional<Sample> last_synced;
  std::optional<Nanos> synced_since;
  std::int64_t widest_bound = 0;
  std::int64_t lifts = 0;       // Markers and handovers.
  std::int64_t lifts_paid = 0;  // Those before the last read that gave a bound,
  HostTime paid_at = start;     // and when that began.
  HostTime before_late_bend{};  // As far as a handle may have read when one last came into force.

  int running = -1;
  int steps_left = 0;
  bool wants_readers = false;
  bool touched_ceiling = false;      // The agent, in its last step,
  std::uint64_t agents_ceiling = 0;  // and what it left there.
};

// A word that has been made to show another value, until the thread's next step.
struct Lie {
  std::atomic<std::uint64_t>* word = nullptr;
  std::uint64_t truth = 0;
  std::uint64_t shown = 0;
  bool keeps_swap = false;
};

// What a thread could have loaded before its counter.
struct Earlier {
  std::uint64_t signal, vmclock, ceiling, head;
  bool after_counter;
};

Guest guest;
Guest snapshot;
World world;
Lie lie;
std::array<Earlier, kReaders + 1> earlier;
ucontext_t scheduler;
records::HostStatus host;
records::VmclockPage vmclock;
struct {
  platform::CounterHeader header;
  platform::CounterSegment segment;
} counter_file{{platform::CounterHeader::kMagic, 0, 63, 1, {}}, {}};

bool one_in(unsigned odds) { return world.dice() % odds == 0; }
double fraction() { return static_cast<double>(world.dice() >> 11U) * 0x1p-53; }
// Each order of magnitude is as likely.
int up_to(int most) { return static_cast<int>(std::pow(most, fraction())); }
Nanos up_to(Nanos most) { return Nanos{static_cast<std::int64_t>(std::pow(real(most), fraction()))}; }
Nanos either_way(Nanos most) { return one_in(2) ? up_to(most) : -up_to(most); }
bool has(unsigned upsets) { return (world.plan.upsets & upsets) != 0; }
void note(std::int64_t& most, std::int64_t amount) { most = std::max(most, amount); }

std::uint64_t epoch_on(int files) { return files + 1 + world.epochs * kMostPages; }

HostTime reference() { return world.start + world.elapsed; }
RawTime counter() {
  return world.counter_start + Nanos{static_cast<std::int64_t>(world.elapsed.count() * (world.speed + 0.0L))};
}

void pass(Nanos span) {
  world.elapsed += span;
  const bool publishes = world.daemon && !host.signal().held();
  if (publishes && reference() - host_time(host.host_time_ns) > 8ms) host.host_time_ns = ns(reference());
}

void tell(const void* word, std::uint64_t shown, bool keeps_swap = false) {
  auto* const atomic = static_cast<std::atomic<std::uint64_t>*>(const_cast<void*>(word));
  lie = {atomic, atomic->exchange(shown), shown, keeps_swap};
}

void end_lie() {
  if (lie.word == nullptr) return;
  const std::uint64_t now = lie.word->load();
  const bool holds = Cover{now}.held();
  const Planted planted = world.plan.planted;
  const bool stays =
      lie.keeps_swap || (planted == Planted::kNoRaise && holds) || (planted == Planted::kNoHold && !holds);
  if (now == lie.shown || !stays) lie.word->store(lie.truth);
  lie = {};
}

// Whether `word` lies in that part of a handle which the threads of a team share.
bool is_in_handle(const void* word, std::size_t from, std::size_t until) {
  const auto offset = static_cast<const std::byte*>(word) - reinterpret_cast<std::byte*>(&guest.attachments);
  return offset >= 0 && std::cmp_less(offset, sizeof guest.attachments) &&
         offset % sizeof(Attachment) >= from && offset % sizeof(Attachment) < until;
}

void lie_about_swap(const void* word) {
  const Planted planted = world.plan.planted;
  const bool on_ceiling = word == &guest.files[guest.named].ceiling;
  if (world.running == kAgent) {
    if (planted == Planted::kBlindRestart && on_ceiling && Cover{world.agents_ceiling}.held())
      tell(word, world.agents_ceiling, true);
  } else if (((planted == Planted::kNoRaise || planted == Planted::kNoHold) && on_ceiling) ||
             (planted == Planted::kNoMark && is_in_handle(word, 0, 8))) {
    tell(word, *static_cast<const std::uint64_t*>(word));
  }
}

// A load after the counter gets what the word held before it.
void lie_about_second_look(const void* word, const Earlier& before) {
  const FileSet& files = guest.files[guest.named];
  if (world.plan.planted == Planted::kSignalFirst) {
    if (word == &host.signal_word) tell(word, before.signal);
    if (word == &vmclock.disruption_marker) tell(word, before.vmclock);
  } else if (world.plan.planted == Planted::kNoSecondLook) {
    if (word == &files.ceiling) tell(word, before.ceiling);
    if (word == &files.page.head) tell(word, before.head);
  }
}

void plant(Step what, const void* word) {
  Earlier& before = earlier[world.running];
  const FileSet& files = guest.files[guest.named];
  const bool is_last_time =
      is_in_handle(word, 64, sizeof(HandleState)) && reinterpret_cast<std::uintptr_t>(word) % 64 != 0;
  if ((world.plan.planted == Planted::kNoLastTime && is_last_time) ||
      (world.plan.planted == Planted::kNoDate && word == &host.marked.time_ns))
    tell(word, 0);
  // The latest time would make up for either of these within a quantum.
  if ((world.plan.planted == Planted::kNoLastTime || world.plan.planted == Planted::kNoVeto) &&
      word == &files.latest)
    tell(word, 0);
  if (what == Step::kSwap) lie_about_swap(word);
  if (what == Step::kLoad && before.after_counter && world.running != kAgent)
    lie_about_second_look(word, before);

  if (what == Step::kCounter) before.after_counter = true;
  if (!before.after_counter)
    before = {host.signal_word, vmclock.disruption_marker, files.ceiling, files.page.head, false};
  if (word == &files.page.head) before.after_counter = false;
  if (world.running == kAgent) world.touched_ceiling = word == &files.ceiling;
}

void yield() {
  end_lie();
  if (world.running == kAgent) guest.held_up = true;
  ::swapcontext(&guest.contexts[world.running], &scheduler);
}

Shared shared_of(int files, bool member) {
  FileSet& set = guest.files[files];
  return {&set.page, &set.ceiling, &host, &vmclock,   platform::Counter(counter_file.header),
          &set.cut,  member,       false, &set.latest};
}

// As Reader and Tracker do. `lost` tells whether it began on lost files.
cotime_reading read(Attachment*& attachment, bool member, bool follows, bool& lost) {
  Attachment* const from = attachment;
  const Shared shared = shared_of(from->files, member);
  lost = guest.files[from->files].lost;
  if (Issued given; from->handle.read_quickly(
          *shared.page, *shared.ceiling, *shared.latest, host, vmclock, *shared.lost, member, shared.counter,
          [](RawTime) { return true; }, given))
    return given.reading;
  HandleState::Careful result;
  from->handle.read_carefully(shared, result);
  const int named = guest.named;
  if (!result.lost || !follows || named == from->files || attachment != from) return result.reading;
  ClockSnapshot first;
  take_snapshot(shared_of(named, false), first);
  if (first.ended || attachment != from) return result.reading;
  Attachment& next = *new (&guest.attachments.at(guest.attached++)) Attachment{.files = named};
  next.handle.take_over(from->handle, first.terms);
  if (attachment == from) attachment = &next;
  return result.reading;
}

void check_slew(const Sample& now, const Sample& before) {
  if (now.reading.epoch != before.reading.epoch || now.reading.disruptions != before.reading.disruptions)
    return;
  if (before.rough_rounds != world.rough_rounds) return;
  const std::int64_t shown = now.reading.time_ns - before.reading.time_ns;
  const std::int64_t most = (now.ended - before.began).count();
  const std::int64_t least = (now.began - before.ended).count();
  note(world.tally->synced_step, std::max(shown - most - most / 2000, least - least / 2000 - shown));
}

// What had been given when a read began.
struct Onset {
  struct Floor {
    std::int64_t in_epoch;
    std::int64_t in_any;
  };

  explicit Onset(int team) : handle(floor_of(world.memories.handles[team])) {}

  [[nodiscard]] Floor floor_of(Highest& highest) const { return {highest.by_epoch[epoch], highest.in_any}; }

  // Only consent lets a reading be below one of another epoch.
  [[nodiscard]] std::int64_t fall(Floor floor, const cotime_reading& got) const {
    if (!has(kMoves)) return floor.in_any - got.time_ns;
    return got.epoch == epoch ? floor.in_epoch - got.time_ns : 0;
  }

  // If so, the reference may have stepped.
  [[nodiscard]] bool alarm_has_come() const { return alarms != host.signal().alarms(); }

  std::uint64_t epoch = epoch_on(guest.named);
  Floor handle;
  Floor members = floor_of(world.memories.members);
  Floor synced = floor_of(world.synced);
  std::optional<Sample> last_synced = world.last_synced;
  HostTime time = reference();
  int rough_rounds = world.rough_rounds;
  std::int64_t lifts = world.lifts;
  std::uint64_t alarms = host.signal().alarms();
};

void check_bound(const Onset& onset, const cotime_reading& got, bool lost) {
  Tally& tally = *world.tally;
  const std::int64_t ahead = got.time_ns - ns(reference());
  if (got.error_ns == COTIME_UNBOUNDED) {
    ++tally.unbounded_reads;
  } else {
    if (!onset.alarm_has_come())
      note(tally.false_bound, std::max(ns(onset.time) - got.time_ns, ahead) - got.error_ns);
    note(tally.lost_bound, lost ? 1 : 0);
    note(world.widest_bound, got.error_ns);
    note(world.lifts_paid, onset.lifts);
    world.paid_at = std::max(world.paid_at, onset.time);
  }
  const double drift = std::abs(world.misjudged) * real(reference() - world.paid_at);
  // A handle that is alone may stand at the top of its own quantum too.
  const std::int64_t lifts = world.lifts - world.lifts_paid + (is_private(got.epoch) ? 1 : 0);
  // A late bend pays a lead back in one step. A handle that had read the lead then stands where it was.
  if (!is_private(got.epoch) || host_time(got.time_ns) > world.before_late_bend)
    note(tally.lift, (ahead - world.widest_bound - std::llround(drift)) / std::max<std::int64_t>(lifts, 1));
  note(tally.lead, ahead - world.widest_bound);
}

void check_member(const Onset& onset, const cotime_reading& got) {
  if (!is_private(got.epoch)) world.memories.members.raise(got);
  if (got.epoch != onset.epoch) return;
  note(world.tally->members_back, onset.members.in_epoch - got.time_ns);
  if (!world.blind_handover) note(world.tally->pages_back, onset.fall(onset.members, got));
}

void check_against_synced(const Onset& onset, const cotime_reading& got) {
  Tally& tally = *world.tally;
  note(tally.below_synced, onset.fall(onset.synced, got));
  if (got.status != COTIME_SYNCED) return world.synced_since.reset();
  ++tally.synced_reads;
  note(tally.synced_back, onset.fall(onset.synced, got));
  world.synced.raise(got);
  if (!world.synced_since) world.synced_since = world.elapsed;
  if (onset.alarm_has_come()) return;
  world.last_synced = {got, onset.time, reference(), onset.rough_rounds};
  if (onset.last_synced) check_slew(*world.last_synced, *onset.last_synced);
}

void application() {
  const int team = world.running / 3;
  const bool opens = world.running % 3 == 2;
  const bool member = world.plan.admitted && team == 0;
  Tally& tally = *world.tally;
  for (cotime_reading last{};; world.calm ? yield() : step(Step::kLoad, nullptr)) {
    Attachment* fresh = &guest.fresh[team];
    if (opens) new (fresh) Attachment{.files = guest.named};
    const Onset onset(team);
    bool lost = false;
    const cotime_reading got = read(opens ? fresh : guest.shared[team], member, !opens, lost);
    end_lie();
    if (got.status == COTIME_UNSYNCED) continue;  // A new handle, on files that have been destroyed.

    ++tally.reads;
    check_bound(onset, got, lost);
    if (member) check_member(onset, got);
    check_against_synced(onset, got);
    if (opens) continue;
    const int due = is_private(last.epoch) && !is_private(got.epoch) ? 1 : 0;
    note(tally.count_fell, std::int64_t{last.disruptions} + due - got.disruptions);
    if (got.epoch == last.epoch || !has(kMoves)) note(tally.thread_back, last.time_ns - got.time_ns);
    note(tally.handle_back, onset.fall(onset.handle, got));
    world.memories.handles[team].raise(got);
    last = got;
  }
}

struct Proof {
  Line line;
  Bound bound;
  std::uint64_t timescale;
};

Proof exchange() {
  const auto scaled = [](double ratio) { return Rate{static_cast<std::int64_t>(ratio * Rate::kOne)}; };
  // Two models then part slowly, and are still SYNCED after the longest stall.
  const double misjudged = has(kStolen) ? (fraction() - 0.5) * 3e-8 : world.misjudged;
  return {{counter(), reference() + either_way(200ns), scaled((1 + misjudged) / world.speed)},
          {204ns, scaled(std::abs(misjudged) * 1.01 + 1e-8), 0},
          host.timescale};
}

// A servo that is just good enough.
ClockModel steer(const Writer& writer, const std::optional<Proof>& proof) {
  const ClockModel& current = writer.current();
  const RawTime from = writer.next_switch();
  const bool set = current.ceiling != Status::kUnsynced;
  guest.was_rough = current.ceiling != Status::kSynced;
  const bool elsewhere = set && proof && proof->timescale != writer.entry().terms.next.timescale;
  if (!proof || (elsewhere && !world.consent && writer.entry().terms.next.timescale != 0)) {
    if (!set) return {};
    ClockModel same = restarted(current, from, time_at(current, from));
    same.free_running = same.bound.initial == kUnbounded;
    same.by_consent = 0;
    return same;
  }
  ClockModel model{proof->line, proof->line, proof->bound, Status::kSynced, current.epoch};
  model.checked_at = proof->line.anchor;
  model.contradictions = current.contradictions;
  if (!set || (elsewhere && world.consent)) {
    model.by_consent = 1;
    if (set) ++world.epochs;
    model.epoch = epoch_on(guest.named);
    return model;
  }
  const Reading shown = reading_at(current, from);
  const Nanos gap = aim_at(model, from) - shown.time;
  if (std::chrono::abs(gap) - bound_at(model, from) > shown.error) ++model.contradictions;
  const std::int64_t rate = model.target.rate.scaled;
  const bool gentle = std::chrono::abs(gap) < 700ns;
  if (!gentle) model.ceiling = Status::kHoldover;
  model.slew.rate.scaled += gentle ? rate / 4000 : gap < 1ms ? rate : 1000 * rate;
  return restarted(model, from, shown.time);
}

// The draft takes the lost files' place only once it is whole.
void hand_over(Writer& writer) {
  const LostClock remains = writer.end();
  const int next = guest.named + 1;
  const std::uint64_t epoch = epoch_on(next);
  const Shared shared = shared_of(next, true);
  const Entry first = remains.entry.terms.is_set() ? succeeded(remains, epoch, std::nullopt).entry
                                                   : adrift_entry(world.dice(), view_of(shared, {{0}}),
                                                                  remains.ceiling.top(), epoch, 0);
  // The counter's rate has been lost too, so the clock may drift by 100 ppm.
  if (!remains.entry.terms.is_set()) note(world.widest_bound, Nanos{20ms}.count());
  Writer::begin(*shared.page, *shared.ceiling, first);
  guest.named = next;
  ++world.lifts;
}

void agent() {
  platform::FaultPoints no_faults;
  for (;;) {
    Writer writer(shared_of(guest.named, true), no_faults);
    for (; !writer.lost(); yield()) {
      // No real round comes within a quantum of the last one's swap.
      if (has(kStolen)) pass(kLead);
      static_cast<void>(writer.check());
      const auto proof = world.daemon ? std::optional{exchange()} : std::nullopt;
      if (writer.check() != Disruption::kNone || writer.lost()) continue;
      writer.publish(steer(writer, proof));
      if (writer.entry().terms.next.timescale == host.timescale) world.consent = false;
    }
    while (guest.named + 1 == kMostPages) yield();
    hand_over(writer);
  }
}

void start(int thread) {
  ucontext_t& context = guest.contexts[thread];
  if (::getcontext(&context) != 0) std::abort();
  context.uc_stack = {guest.stacks[thread].data(), 0, guest.stacks[thread].size()};
  ::makecontext(&context, thread == kAgent ? agent : application, 0);
}

void run(int thread, int steps) {
  world.running = thread;
  world.steps_left = steps;
  ::swapcontext(&scheduler, &guest.contexts[thread]);
  world.running = -1;
}

void run_any_reader() { run(static_cast<int>(world.dice() % kReaders), 100); }

// The three steps of transport::raise_marker().
void go_on_marking() {
  const Signal signal = host.signal();
  if (world.marking == 3) {
    if (host.marked.timescale != 0) host.marked_before.store(host.marked.load());
    host.signal_word = (signal.word & ~Signal::kMarker) | (world.dice() & Signal::kMarker) | Signal::kMarking;
  } else if (world.marking == 2) {
    host.marked.store({host.timescale, reference()});
    host.dated_marker = signal.marker();
  } else {
    host.signal_word = signal.word & ~Signal::kMarking;
    ++host.marker;
  }
  --world.marking;
}

void finish_marking() {
  while (world.marking > 0) go_on_marking();
}

void mark() {
  world.marking = 3;
  finish_marking();
}

// The counter runs on, freezes, or jumps either way.
void pause() {
  const RawTime before = counter();
  pass(up_to(30s));
  if (!one_in(4)) world.counter_start -= counter() - before;
  if (!one_in(3)) world.counter_start += either_way(100s);
}

void save_or_revert() {
  if (!world.saved_at || one_in(2)) {
    std::memcpy(static_cast<void*>(&snapshot), &guest, sizeof guest);
    world.saved_memories = world.memories;
    world.saved_at = counter();
    return;
  }
  pass(up_to(30s));
  std::memcpy(static_cast<void*>(&guest), &snapshot, sizeof guest);
  world.memories = world.saved_memories;
  world.counter_start -= counter() - *world.saved_at;
  mark();
}

void lose_a_file() {
  FileSet& files = guest.files[guest.named];
  if (guest.named + 1 == kMostPages || files.lost) return;
  files.lost = true;
  switch (world.dice() % 4) {
    case 0:
      files.ceiling |= Cover::kEnded;
      break;
    case 1:
      end_page(files.page);
      break;
    case 2:
      files.cut = one_in(2);
      std::memset(static_cast<void*>(&files.page), 0, sizeof files.page);
      break;
    default:
      files.cut = one_in(2);
      files.ceiling = 0;
      files.latest = 0;
      world.blind_handover = true;
  }
}

// Most are near enough to the true word to pass for it.
void scribble() {
  Ceiling& ceiling = guest.files[guest.named].ceiling;
  const std::array<std::uint64_t, 5> words{world.dice(), ceiling + 1, ceiling - 1, ceiling ^ Cover::kHeld,
                                           ceiling + (either_way(100s).count() & ~Cover::kLowBits)};
  ceiling = words[world.dice() % words.size()];
}

void upset() {
  const unsigned kind = 1U << world.dice() % 10 & world.plan.upsets;
  if (kind != 0) finish_marking();
  if ((kind & (kDated | kUndated | kRunning | kReverts)) != 0) ++world.lifts;
  switch (kind) {
    case kDated:  // The marker comes at the start of the pause, or at its end.
      if (one_in(2)) return mark(), pause();
      return pause(), mark();
    case kUndated:
      pause();
      return one_in(2) ? host.raise_own_marker() : void(++vmclock.disruption_marker);
    case kRunning:
      world.marking = 3;
      return go_on_marking();
    case kAlarms:
      if (host.signal().held()) return host.lift_alarm({host.timescale, reference()});
      return one_in(4) ? host.hold_alarm() : host.raise_alarm();
    case kMoves:
      pause();
      world.start += either_way(1000s);
      host.serve(host.timescale + 1, 0);
      world.consent = true;
      return mark();
    case kUnmarked:
      return pause();
    case kDrift:
      return pass(up_to(2000) * 1s);
    case kReverts:
      return save_or_revert();
    case kLosses:
      return one_in(4) ? lose_a_file() : void();
    case kScribbles:
      return scribble();
    default:
      return;
  }
}

void begin(std::uint64_t seed, const Plan& plan, Tally& tally) {
  world = {.plan = plan, .tally = &tally, .dice = std::mt19937_64{seed}};
  world.speed = 1 + (fraction() - 0.5) * 2e-4;
  world.misjudged = (fraction() - 0.5) * (has(kDrift) ? 1.5e-4 : 1e-6);
  std::memset(static_cast<void*>(&host), 0, sizeof host);
  host.serve(1, 0);
  pass({});
  std::memset(static_cast<void*>(&guest.files), 0, sizeof guest.files);
  for (FileSet& files : guest.files) files.page.header = {};
  guest.named = 0;
  guest.attached = 0;
  for (Attachment*& each : guest.shared) each = new (&guest.attachments[guest.attached++]) Attachment;
  const Shared shared = shared_of(0, true);
  Writer::begin(*shared.page, *shared.ceiling, unset_entry(world.dice(), view_of(shared, {})));
  platform::FaultPoints no_faults;
  Writer writer(shared, no_faults);
  writer.publish(steer(writer, exchange()));
  for (int thread = 0; thread <= kAgent; ++thread) start(thread);
}

void take_turn(int turn, unsigned peace) {
  if (one_in(4)) pass(up_to(one_in(20) ? 10s : Nanos{2ms}));
  if (one_in(peace)) upset();
  if (world.marking > 0 && one_in(8)) go_on_marking();
  if (one_in(120) && has(kOutages)) world.daemon = !world.daemon;
  if (one_in(120)) {
    world.agent = !one_in(3);
    start(kAgent);
  }
  const int thread = one_in(3) ? kAgent : static_cast<int>(world.dice() % kReaders);
  if (one_in(30)) world.stalled_until[thread] = turn + up_to(thread == kAgent ? 200 : 1000);
  if (turn >= world.stalled_until[thread] && (thread != kAgent || world.agent)) run(thread, up_to(200));
  // The worst case of a late swap: readings on either side of it.
  if (std::exchange(world.wants_readers, false)) {
    run_any_reader();
    run(kAgent, 1);
    run_any_reader();
  }
}

void recover() {
  finish_marking();
  host.clear_alarm();
  world.daemon = world.calm = true;
  world.synced_since.reset();
  const Nanos calm = world.elapsed;
  while (world.elapsed - calm < 4s && (!world.synced_since || world.elapsed - *world.synced_since < 30ms)) {
    for (int thread = kAgent; thread >= 0; --thread) {
      run(thread, INT32_MAX);
      pass(1100us);
    }
  }
  note(world.tally->recovery, (world.synced_since.value_or(world.elapsed) - calm).count());
}

// As the kernel does, it drops the swap if it has held the agent up, or if the timer has rung.
bool commit_promptly(Ceiling& ceiling, std::uint64_t expected, std::uint64_t value) {
  if (has(kLate) && world.running == kAgent && !world.calm && one_in(2)) {
    const bool by_hypervisor = has(kStolen) && !guest.held_up;
    pass(up_to(by_hypervisor && one_in(4) ? 30s : 10ms));
    world.wants_readers = true;
    yield();
    if (by_hypervisor) guest.held_up = world.elapsed >= guest.timer_rings;
  }
  step(Step::kSwap, &ceiling);
  const Planted planted = world.plan.planted;
  if (planted == Planted::kNoVeto && Cover{ceiling}.is_like({expected})) {
    expected = ceiling;
    value = Cover::of(Cover{expected}.foot(), value).word;
  }
  const bool drops = guest.held_up && planted != Planted::kLateSwap && planted != Planted::kNoVeto;
  if (drops || !ceiling.compare_exchange_strong(expected, value)) return false;
  if (guest.held_up) {
    const Nanos lead = (world.lifts - world.lifts_paid) * kQuantum + Nanos{world.widest_bound};
    world.before_late_bend = std::max(world.before_late_bend, top_of(reference() + lead));
  }
  world.rough_rounds += guest.was_rough ? 1 : 0;
  return true;
}

// Most steps copy a slot, and few of those are worth a switch.
void take_step(Step what, const void* word) {
  end_lie();
  if (world.running >= 0) {
    world.elapsed += 1ns;
    if (std::exchange(world.touched_ceiling, false)) world.agents_ceiling = guest.files[guest.named].ceiling;
    const auto offset = static_cast<const std::byte*>(word) - reinterpret_cast<std::byte*>(&guest.files);
    const bool in_slot = offset >= 0 && std::cmp_less(offset, sizeof guest.files) &&
                         offset % sizeof(FileSet) - offsetof(Page, slots) < sizeof(Page::slots);
    if ((!in_slot || one_in(16)) && --world.steps_left < 0) yield();
    if (world.plan.planted != Planted::kNone) plant(what, word);
  }
  if (what == Step::kCounter) counter_file.header.offset_ns = ns(counter());
}

}  // namespace

void run_history(std::uint64_t seed, const Plan& plan, Tally& tally) {
  begin(seed, plan, tally);
  const unsigned peace = 4U << world.dice() % 4;
  for (int turn = 0; turn < kTurns; ++turn) take_turn(turn, peace);
  // A leap that nobody announced, or a member's lie, may take any time to slew back.
  if (!has(kUnmarked | kScribbles)) recover();
}

}  // namespace cotime::histories

namespace cotime {

void clock::step(Step what, const void* word) { histories::take_step(what, word); }

// In half of the histories, all threads fall on one of a handle's places.
const void* clock::this_thread() {
  constexpr std::uintptr_t kFibonacci = 832'040;
  const std::uintptr_t spacing = histories::world.speed > 1 ? kFibonacci : 1;
  return std::bit_cast<const void*>(4096 + histories::world.running * spacing);
}

transport::DeadlineStore::DeadlineStore(Nanos deadline) {
  histories::guest.timer_rings = histories::world.elapsed + deadline;
}
transport::DeadlineStore::~DeadlineStore() { histories::guest.held_up = true; }
void transport::DeadlineStore::watch() { histories::guest.held_up = false; }
bool transport::DeadlineStore::commit(std::atomic<std::uint64_t>& word, std::uint64_t expected,
                                      std::uint64_t value) {
  return histories::commit_promptly(word, expected, value);
}

}  // namespace cotime
