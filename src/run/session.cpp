#include "run/session.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <cstdio>
#include <cstdlib>
#include <string>

namespace cotime::run {

constinit Session session{};

namespace {

Ledger* map_ledger(int file, std::uint64_t token) {
  struct stat facts{};
  std::uint64_t found = 0;
  if (::fstat(file, &facts) != 0 || facts.st_size != sizeof(Ledger) ||
      ::pread(file, &found, sizeof found, 0) != sizeof found || found != token)
    return nullptr;
  void* memory = ::mmap(nullptr, sizeof(Ledger), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_POPULATE, file, 0);
  return memory != MAP_FAILED ? static_cast<Ledger*>(memory) : nullptr;
}

// A wrapper may have closed the descriptor, or become a user who cannot look into the command's process.
Ledger* find_ledger(char* words) {
  const long command = std::strtol(words, &words, 10);
  const int number = static_cast<int>(std::strtol(words, &words, 10));
  const std::uint64_t token = std::strtoull(words, nullptr, 10);
  if (Ledger* const inherited = map_ledger(number, token)) return inherited;
  const std::string path = "/proc/" + std::to_string(command) + "/fd/" + std::to_string(number);
  // The process may be another by now, whose file could be a device that minds being opened.
  if (struct stat facts{}; ::stat(path.c_str(), &facts) != 0 || facts.st_size != sizeof(Ledger))
    return nullptr;
  const int file = ::open(path.c_str(), O_RDWR | O_CLOEXEC);
  if (file < 0) return nullptr;
  Ledger* const ledger = map_ledger(file, token);
  ::close(file);
  return ledger;
}

void say_unscheduled(const char* cause) {
  ::dprintf(STDERR_FILENO, "cotime run: %s runs off the schedule: %s\n", program_invocation_short_name,
            cause);
}

int open_clock(const Ledger& ledger) {
  const Schedule& schedule = ledger.schedule;
  cotime_clock* clock = nullptr;
  int failure = cotime_open(ledger.clock_page.data(), &clock);
  if (failure == 0 && schedule.timescale != COTIME_REFERENCE)
    failure = cotime_cycle_open_on(clock, schedule.timescale, schedule.period, schedule.phase,
                                   schedule.tolerance, schedule.max_error, &session.cycle);
  if (failure == 0) session.clock = clock;
  return failure;
}

// Now, and not at the first tick: by then the program may be real-time, or have given up its rights.
[[gnu::constructor]] void start() {
  char* const words = std::getenv(kLedgerVariable);
  const int usual_errno = errno;
  session.ledger = words != nullptr ? find_ledger(words) : nullptr;
  if (session.ledger == nullptr) {
    say_unscheduled("the `cotime run` that started it has ended, or is out of its reach");
  } else if (const int failure = open_clock(*session.ledger)) {
    say_unscheduled(cotime_strerror(failure));
  }
  errno = usual_errno;
}

}  // namespace
}  // namespace cotime::run
