// The meeting of guests and responders on a full host, with no time service around it. See
// journal/responders.md.
//
//   rendezvous [KEY=VALUE]...     on the cores that it inherits; the keys are those of `settings` below
#include <fmt/core.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cmath>
#include <map>
#include <string>
#include <thread>
#include <vector>

namespace {

using Micros = double;

std::map<std::string, double> settings{
    {"seconds", 4},
    {"guests", 24},
    {"hz", 8},
    {"loops", 1},  // In each guest.
    {"responders", 2},
    {"pin", 1},
    {"glance", 250},  // From one look of a responder to its next, while
                      // a guest is overdue.
    {"stagger", 1},   // The responders look in turn, not together.
    {"linger", 0},    // How long each look lasts.
    {"spin", 300},    // How long a guest waits for an answer.
    {"align", 0},     // A late guest first sleeps until this long before the next look.
    {"retry", 7812},  // From an unanswered round to the next.
    {"host_slice", 0},
    {"guest_slice", 0}};

struct alignas(128) Guest {
  std::atomic<Micros> booked;
  std::atomic<bool> knocks;
  double cpu, served, tried, gap, late;
};

struct Shared {
  std::array<Guest, 1024> guests;
  std::atomic<double> host_cpu, looks;
};

Micros now(clockid_t clock = CLOCK_MONOTONIC) {
  timespec time{};
  static_cast<void>(clock_gettime(clock, &time));
  return static_cast<double>(time.tv_sec) * 1e6 + static_cast<double>(time.tv_nsec) / 1e3;
}

Micros next_multiple(Micros time, Micros period, Micros phase) {
  return (std::floor((time - phase) / period) + 1) * period + phase;
}

void sleep_until(Micros time) {
  const auto nanos = static_cast<long>(time * 1e3);
  const timespec until{nanos / 1'000'000'000, nanos % 1'000'000'000};
  static_cast<void>(clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &until, nullptr));
}

void prepare(int core, Micros slice) {
  cpu_set_t only{};
  if (core >= 0) CPU_SET(core, &only);
  if (core >= 0) sched_setaffinity(0, sizeof only, &only);
  prctl(PR_SET_TIMERSLACK, 1UL);
  const std::array<std::uint64_t, 6> attributes{48, 0, 0, static_cast<std::uint64_t>(slice * 1e3)};
  if (slice > 0) syscall(SYS_sched_setattr, 0, attributes.data(), 0);
}

constexpr Micros kTick = 7812.5;
constexpr Micros kBurst = 15;

void busy_for(Micros span) {
  for (const Micros until = now() + span; now() < until;) {
  }
}

void be_guest(Guest& guest, int number, Micros end) {
  const Micros period = 1e6 / settings["hz"];
  const Micros spin = settings["spin"];
  const Micros align = settings["align"];
  const Micros grid = settings["glance"] / (settings["stagger"] > 0 ? settings["responders"] : 1);
  const Micros retry = settings["retry"];
  const Micros phase = 16 * (number % 32) + (number >> 5) * 4828;
  Micros last = now();
  guest.booked = last;
  while (now() < end) {
    sleep_until(guest.booked);
    guest.late += now() - guest.booked;
    if (const Micros look = next_multiple(now(), grid, 0); align > 0 && look - now() > spin)
      sleep_until(look - align);
    ++guest.tried;
    guest.knocks = true;
    for (const Micros until = now() + spin; guest.knocks && now() < until;) {
    }
    const bool served = !guest.knocks.exchange(false);
    if (served) {
      busy_for(kBurst);
      ++guest.served;
      guest.gap = std::max(guest.gap, now() - last);
      last = now();
    }
    guest.booked = served ? next_multiple(now(), period, phase) : now() + retry;
  }
  guest.gap = std::max(guest.gap, end - last);
  guest.cpu = now(CLOCK_THREAD_CPUTIME_ID);
}

void be_responder(Shared& shared, int number, Micros end) {
  const Micros glance = settings["glance"];
  const Micros linger = settings["linger"];
  const Micros phase = settings["stagger"] * glance * number / settings["responders"];
  const auto count = static_cast<std::size_t>(settings["guests"]);
  double looks = 0;
  while (now() < end) {
    const Micros woke = now();
    ++looks;
    Micros due = next_multiple(woke, kTick, 0);
    do {
      for (std::size_t i = 0; i < count; ++i) {
        Guest& guest = shared.guests[i];
        if (guest.knocks && guest.knocks.exchange(false)) busy_for(kBurst);
      }
    } while (now() < woke + linger);
    for (std::size_t i = 0; i < count; ++i) due = std::min(due, shared.guests[i].booked.load());
    sleep_until(next_multiple(std::max(now(), due - 1), glance, phase));
  }
  shared.host_cpu += now(CLOCK_THREAD_CPUTIME_ID);
  shared.looks += looks;
}

template <class Body>
void in_session(Body body) {
  if (fork() != 0) return;
  setsid();
  body();
  _exit(0);
}

void report(const Shared& shared) {
  const double seconds = settings["seconds"];
  Guest all{.served = 0};
  double least = 1e9;
  for (std::size_t i = 0; i < static_cast<std::size_t>(settings["guests"]); ++i) {
    const Guest& guest = shared.guests[i];
    all.cpu += guest.cpu;
    all.served += guest.served;
    all.tried += guest.tried;
    all.late += guest.late;
    all.gap = std::max(all.gap, guest.gap);
    least = std::min(least, guest.served);
  }
  fmt::print(
      "host {:.1f}%, agents {:.1f}%, {:.0f} looks/s, {:.0f}% served, {:.0f} rounds/s, worst guest {:.1f}, "
      "gap {:.0f} ms, late {:.1f} ms\n",
      shared.host_cpu / seconds / 1e4, all.cpu / seconds / 1e4, shared.looks / seconds,
      100 * all.served / all.tried, all.served / seconds, least / seconds, all.gap / 1e3,
      all.late / all.tried / 1e3);
}

}  // namespace

int main(int argc, char** argv) {
  for (const std::string& argument : std::vector<std::string>(argv + 1, argv + argc))
    settings.at(argument.substr(0, argument.find('='))) = std::stod(argument.substr(argument.find('=') + 1));
  cpu_set_t allowed;
  sched_getaffinity(0, sizeof allowed, &allowed);
  std::vector<int> cores;
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &allowed)) cores.push_back(core);
  }
  auto& shared = *static_cast<Shared*>(
      mmap(nullptr, sizeof(Shared), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0));
  const Micros end = now() + settings["seconds"] * 1e6;
  in_session([&] {
    std::vector<std::jthread> responders;
    for (int i = 0; i < settings["responders"]; ++i) {
      responders.emplace_back([&, i] {
        prepare(settings["pin"] > 0 ? cores[i % cores.size()] : -1, settings["host_slice"]);
        be_responder(shared, i, end);
      });
    }
  });
  for (int i = 0; i < settings["guests"]; ++i) {
    in_session([&] {
      prepare(cores[i % cores.size()], 0);
      const std::jthread loop([&] { busy_for(settings["loops"] > 0 ? end - now() : 0); });
      prepare(-1, settings["guest_slice"]);
      be_guest(shared.guests[i], i, end);
    });
  }
  while (wait(nullptr) > 0) {
  }
  report(shared);
}
