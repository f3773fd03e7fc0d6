#include "library/run/trust.h"

#include <fcntl.h>
#include <unistd.h>

#include <charconv>
#include <csignal>

#include "clock/page/proc_text.h"
#include "clock/page/tracker.h"
#include "library/run/session.h"

namespace cotime::run {
namespace {

constexpr unsigned kNotEnrolled = UINT_MAX;

constinit LedgerAddress address{};
constinit std::atomic<unsigned> enrolling = kNotEnrolled;  // These two are values of forks().
constinit std::atomic<unsigned> enrolled = kNotEnrolled;
constinit std::atomic<Notice> unshared;  // For a process that the command cannot know.
constinit std::atomic<std::atomic<Notice>*> notice = &unshared;
constinit std::atomic<std::uint64_t> last_stretch;

// It stays open for good. Its closing at exec() ends the lock, since the new program may have no loop.
int open_ledger() {
  const bool inherited = address.is_at(address.number);
  return inherited ? ::fcntl(address.number, F_DUPFD_CLOEXEC, address.number / 2) : address.open();
}

bool lock_byte(int file, std::size_t place) {
  flock range{.l_type = F_WRLCK, .l_whence = SEEK_SET, .l_start = static_cast<off_t>(place), .l_len = 1};
  return ::fcntl(file, F_SETLK, &range) == 0;
}

bool may_be_handled_here(int signal, struct sigaction& action) {
  sigset_t blocked;
  ::pthread_sigmask(SIG_BLOCK, nullptr, &blocked);
  ::sigaction(signal, nullptr, &action);
  return ::sigismember(&blocked, signal) == 0 && action.sa_handler != SIG_IGN && action.sa_handler != SIG_DFL;
}

// The kernel gives a process's signal to the main thread if it can.
bool main_thread_takes(int signal) {
  const clock::Unobtrusive unobtrusive;
  std::uint64_t blocked = 0;
  bool ended = false;
  clock::for_each_line<256>("/proc/self/status", [&](std::string_view line, std::string_view /*end*/) {
    constexpr std::string_view kLabel = "SigBlk:\t";
    ended = ended || line.starts_with("State:\tZ");
    if (line.starts_with(kLabel)) std::from_chars(line.begin() + kLabel.size(), line.end(), blocked, 16);
    return true;
  });
  return !ended && (blocked >> static_cast<unsigned>(signal - 1) & 1U) == 0;
}

// True if the calling thread has run a handler for it.
bool send(int signal) {
  struct sigaction action{};
  const bool here =
      may_be_handled_here(signal, action) && (::gettid() == ::getpid() || !main_thread_takes(signal));
  ++ledger()->signals;  // First, since the signal may end the process.
  here ? ::tgkill(::getpid(), ::gettid(), signal) : ::kill(::getpid(), signal);
  return here;
}

}  // namespace

void prepare_notice(const char* words) {
  if (words != nullptr) address = LedgerAddress::of(words);
}

void enrol_for_notice(std::uint64_t loop) {
  if (ledger()->schedule.untrusted_signal == 0 || !has_started() || enrolling.exchange(forks()) == forks())
    return;
  const clock::Unobtrusive unobtrusive;
  auto& notices = ledger()->notices;
  const int file = open_ledger();
  std::size_t place = file < 0 ? notices.size() : 0;
  while (place < notices.size() && !lock_byte(file, place)) ++place;
  notice = place < notices.size() ? &notices[place] : &unshared;
  *notice = unshared = Notice{.owner = static_cast<std::uint32_t>(loop)};
  last_stretch = 0;
  enrolled = forks();
}

TrustPoll poll_trust() {
  if (enrolled != forks()) return {take_fix(), false};
  for (;;) {
    std::atomic<Notice>& shared = *notice;
    Notice seen = shared;  // These two first, so that an old fix undoes nothing that a newer one has done.
    std::uint64_t last = last_stretch;
    if (seen.owner != unshared.load().owner) {  // The program has closed the file, and another has the place.
      notice = &unshared;
      continue;
    }
    const Fix fix = take_fix();
    const bool tells = !seen.told() && (!fix.trusted || (last != 0 && last != fix.stretch()));
    if (!last_stretch.compare_exchange_strong(last, fix.stretch())) continue;
    if (!tells && seen.told() != fix.trusted) return {fix, false};
    if (!shared.compare_exchange_strong(seen, seen.next(!fix.trusted))) continue;
    return {fix, tells && send(ledger()->schedule.untrusted_signal)};
  }
}

bool notice_ends_reads() {
  const int signal = ledger()->schedule.untrusted_signal;
  struct sigaction action{};
  return signal != 0 && may_be_handled_here(signal, action) && (action.sa_flags & SA_RESTART) == 0;
}

}  // namespace cotime::run
