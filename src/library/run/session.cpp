#include "library/run/session.h"

#include <pthread.h>
#include <sched.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>

#include "clock/page/socket_permit.h"
#include "clock/page/tracker.h"
#include "library/api/api.h"
#include "library/api/sleeper.h"
#include "library/run/program_clock.h"
#include "library/run/replaced.h"
#include "library/run/timer_identity.h"
#include "library/run/trust.h"

namespace cotime::run {
namespace {

constexpr std::int64_t kNever = INT64_MAX;
constexpr ScheduleClock kClosed;

constinit struct {
  std::atomic<bool> looked;
  std::atomic<Ledger*> ledger;
  std::atomic<std::int64_t> monotonic_ahead;
  std::atomic<std::int64_t> boottime_ahead;
  std::atomic<bool> has_foreign_ids;
  pthread_key_t thread_end{};  // A thread's value is its loop's Tally.
  std::atomic<bool> started;
  std::atomic<unsigned> forks;
  std::atomic<unsigned> forks_either_way;
  std::atomic<std::int64_t> next_opening = kNever;  // On the kernel's clock.
  ScheduleClock opened;
  std::atomic<const ScheduleClock*> clock = &kClosed;
} session;

void note_namespace(const Ledger& found) {
  if (const std::uint64_t own = own_pid_namespace())
    session.has_foreign_ids = own != found.commands_pid_namespace;
  const TimeNamespace commands = found.commands_namespace;
  const std::optional<TimeNamespace> own = TimeNamespace::own();
  if (!own) return;
  session.monotonic_ahead = own->monotonic - commands.monotonic;
  session.boottime_ahead = own->boottime - commands.boottime;
}

void look_for_ledger() {
  if (environ == nullptr) return;  // A sanitizer may call before the C library has started.
  const clock::Unobtrusive unobtrusive;
  const char* const words = std::getenv(kLedgerVariable);
  if (Ledger* const found = words != nullptr ? LedgerAddress::of(words).map() : nullptr) {
    note_namespace(*found);
    session.ledger = found;  // If two threads come together, either mapping will do.
  }
  session.looked = true;
}

int open_clock() {
  constexpr std::int64_t kLeastPause = 100'000'000;
  const std::int64_t began = kernel_now();
  const int failure = session.opened.open(*ledger(), has_started());
  const std::int64_t ended = kernel_now();
  if (failure == 0) session.clock = &session.opened;
  // An agent that does not answer makes it slow. It takes a hundredth of the loop's time at most.
  if (failure != 0) session.next_opening = ended + std::max(kLeastPause, 100 * (ended - began));
  return failure;
}

void say(const char* state, const char* cause) {
  ::dprintf(STDERR_FILENO, "cotime run: %s %s: %s\n", program_invocation_short_name, state, cause);
}

// The process may have had loops before it executed this program.
void end_former_loops() {
  const pid_t self = ::getpid();
  for (Tally& tally : ledger()->tallies) {
    if (tally.period == 0 || tally.process != self || tally.has_foreign_ids.get() != has_foreign_ids())
      continue;
    tally.counted_until = 0;
    tally.is_left_alone.set(false);
  }
}

// Now, and not at the first tick: by then the program may be real-time, or have given up its rights.
[[gnu::constructor]] void start() {
  const KeptErrno kept;
  static_cast<void>(next_definition(0));
  const bool found = ledger() != nullptr;
  session.looked = true;
  if (!found) {
    say("runs off the schedule", "the `cotime run` that started it has ended, or is out of its reach");
    return;
  }
  end_former_loops();
  ::pthread_key_create(&session.thread_end, [](void* tally) {
    if (auto& own = *static_cast<Tally*>(tally); own.thread == ::gettid()) own.thread_has_ended.set(true);
  });
  prepare_notice(std::getenv(kLedgerVariable));
  ::pthread_atfork([] { ++session.forks_either_way; }, nullptr,
                   [] {
                     const clock::Unobtrusive unobtrusive;
                     ++session.forks;
                     claim_identities();
                     note_namespace(*ledger());
                   });
  if (const int failure = open_clock())
    say("runs off the schedule until it can open the clock", cotime_strerror(failure));
  session.started = true;
}

}  // namespace

Ledger* ledger() {
  if (!session.looked) look_for_ledger();
  return session.ledger;
}

TimeNamespace ahead_of_command() { return {session.monotonic_ahead, session.boottime_ahead}; }

bool has_foreign_ids() { return session.has_foreign_ids; }

// The key is among the process's first, for which the C library allocates nothing.
void note_end_of_thread_in(Tally& tally) {
  if (has_started()) ::pthread_setspecific(session.thread_end, &tally);
}

bool has_started() { return session.started; }

Fix take_fix() {
  std::int64_t due = session.next_opening;
  if (due != kNever && ledger()->trusted && due <= kernel_now() &&
      session.next_opening.compare_exchange_strong(due, kNever)) {
    const clock::Unobtrusive unobtrusive;
    // A seccomp filter that the program has set since might kill it for a socket.
    if (clock::SocketPermit::is_as_started()) open_clock();
  }
  return session.clock.load()->fix(*ledger(), kernel_now);
}

int wait_on_reference(cotime_wait wait, const cotime_reading& since) {
  cotime_clock* const clock = session.clock.load()->clock;
  int verdict = COTIME_WAITING;
  while (verdict == COTIME_WAITING) {
    cotime_reading now = cotime_now(clock);
    if (now.epoch != since.epoch || now.disruptions != since.disruptions) return COTIME_UNTRUSTED;
    verdict = cotime_wait_step(clock, &wait, &now);
  }
  return verdict;
}

void tell_of_sleep(std::int64_t period, std::int64_t left, std::int64_t spare,
                   std::optional<std::int64_t> advance) {
  const cotime_clock* const opened = session.clock.load()->clock;
  if (opened == nullptr) return;
  const Nanos woken_before =
      advance ? Nanos{*advance} : clock::lead_for(opened->reader, Nanos{spare}, clock::Punctuality::kExact);
  clock::tell_agent(opened->reader,
                    {Nanos{period}, ledger()->schedule.phase, Nanos{left}, Nanos{spare}, woken_before});
}

unsigned current_cpu() { return static_cast<unsigned>(::sched_getcpu()); }

unsigned forks() { return session.forks; }

unsigned forks_either_way() { return session.forks_either_way; }

}  // namespace cotime::run
