// bad_pointers CASE: gives a call memory that the kernel refuses, and expects EFAULT. See plain.h.
#include <linux/futex.h>
#include <sys/epoll.h>
#include <sys/select.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include "plain.h"

namespace plain {
namespace {

// Only its last word is out of reach.
template <class Pointed>
Pointed* bad(int rights = PROT_NONE) {
  constexpr std::size_t kPage = 4096;
  auto* const pages = static_cast<char*>(
      ::mmap(nullptr, 2 * kPage, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  ::mprotect(pages + kPage, kPage, rights);
  return reinterpret_cast<Pointed*>(pages + kPage + sizeof(long) - sizeof(Pointed));
}

void refused(long result) { require(result == -1 && (errno == EFAULT || errno == ENOSYS), "no EFAULT"); }

void sleep_badly(int flags) {
  for (const clockid_t clock : {CLOCK_MONOTONIC, CLOCK_BOOTTIME, CLOCK_REALTIME}) {
    require(::clock_nanosleep(clock, flags, bad<timespec>(), nullptr) == EFAULT, "no EFAULT");
    refused(::syscall(SYS_clock_nanosleep, clock, flags, bad<timespec>(), nullptr));
  }
}

void wait_for_futexes() {
  int zero = 0;
  const futex_waitv one{.uaddr = reinterpret_cast<std::uintptr_t>(&zero), .flags = FUTEX_32};
  refused(
      ::syscall(SYS_futex, &zero, FUTEX_WAIT_BITSET, 0, bad<timespec>(), nullptr, FUTEX_BITSET_MATCH_ANY));
  refused(::syscall(SYS_futex_waitv, &one, 1, 0, bad<timespec>(), CLOCK_MONOTONIC));
}

// The kernel makes a setting before it finds that it cannot store the old one.
template <class Name>
void set_badly(Name timer, auto set, auto get) {
  refused(set(timer, TIMER_ABSTIME, bad<itimerspec>(), nullptr));
  for (const int flags : {0, TIMER_ABSTIME}) {
    itimerspec setting{to_timespec(1s), to_timespec(flags == 0 ? 150s : now() + 250s)};
    refused(set(timer, flags, &setting, bad<itimerspec>(PROT_READ)));
    require(get(timer, &setting) == 0 && setting.it_value.tv_sec / 100 == 1 + flags, "a setting is lost");
  }
  refused(get(timer, bad<itimerspec>()));
}

void set_signal_timer_badly() {
  timer_t timer{};
  require(::timer_create(CLOCK_MONOTONIC, nullptr, &timer) == 0, "no timer");
  set_badly(timer, ::timer_settime, ::timer_gettime);
}

void select_badly(int timer, int rights) {
  ::dup2(timer, FD_SETSIZE - 1);  // The kernel looks no further than its own table.
  timeval left{.tv_usec = 200'000};
  refused(::select(FD_SETSIZE, bad<fd_set>(rights), nullptr, nullptr, &left));
}

}  // namespace
}  // namespace plain

int main(int /*argc*/, char** argv) {
  using namespace plain;
  const int timer = ::timerfd_create(CLOCK_MONOTONIC, 0);
  set_timer(timer, 200ms, 200ms);
  epoll_event event{};
  return run_case(
      argv,
      {{"absolute_sleep", [] { sleep_badly(TIMER_ABSTIME); }},
       {"relative_sleep", [] { sleep_badly(0), refused(::nanosleep(bad<timespec>(), nullptr)); }},
       {"futex", wait_for_futexes},
       {"timerfd", [&] { set_badly(timer, ::timerfd_settime, ::timerfd_gettime); }},
       {"timer", set_signal_timer_badly},
       {"readv", [&] { refused(::readv(timer, bad<iovec>(), 1)); }},
       {"epoll", [&] { refused(::epoll_pwait2(::epoll_create1(0), &event, 1, bad<timespec>(), nullptr)); }},
       {"unreadable_set", [&] { select_badly(timer, PROT_NONE); }},
       {"unwritable_set", [&] { select_badly(timer, PROT_READ); }}});
}
