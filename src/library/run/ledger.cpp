#include "library/run/ledger.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <cstdlib>

#include "clock/page/proc_text.h"
#include "common/base/time.h"

namespace cotime::run {
namespace {

constexpr ssize_t kCommonSize = offsetof(Ledger, commands_namespace);

bool may_be_ledger(const struct stat& facts) {
  return S_ISREG(facts.st_mode) && facts.st_nlink == 0 && facts.st_size >= kCommonSize;
}

}  // namespace

// The program can write anything here, so these two work in 128 bits.
std::uint64_t Tally::overdue() const {
  const Int128 counted = counted_until;
  const Int128 each = period;
  if (counted == 0 || each <= 0) return 0;
  return static_cast<std::uint64_t>(std::max<Int128>((seen_running - counted) / each - 1, 0));
}

bool Tally::has_left() const {
  constexpr std::int64_t kLongestStall = 100'000'000;  // A loop that is held up for less is only late.
  return is_left_alone.get() || Int128{seen_running} - kept_until > kLongestStall + 2 * Int128{period};
}

LedgerAddress LedgerAddress::of(const char* words) {
  char* rest = nullptr;
  const long command = std::strtol(words, &rest, 10);
  const int number = static_cast<int>(std::strtol(rest, &rest, 10));
  return {command, number, std::strtoull(rest, nullptr, 10)};
}

bool LedgerAddress::is_at(int file) const {
  struct stat facts{};
  std::uint64_t found = 0;
  return ::fstat(file, &facts) == 0 && may_be_ledger(facts) &&
         ::pread(file, &found, sizeof found, 0) == sizeof found && found == token;
}

// A wrapper may have closed the descriptor, or become a user who cannot look into the command's process.
int LedgerAddress::open() const {
  if (is_at(number)) return number;
  std::array<char, 64> path{};
  static_cast<void>(std::snprintf(path.data(), path.size(), "/proc/%ld/fd/%d", command, number));
  // The process may be another by now, whose file could be a device that minds being opened.
  if (struct stat facts{}; ::stat(path.data(), &facts) != 0 || !may_be_ledger(facts)) return -1;
  const int file = ::open(path.data(), O_RDWR | O_CLOEXEC);
  if (file < 0 || is_at(file)) return file;
  ::close(file);
  return -1;
}

Ledger* LedgerAddress::map() const {
  const bool inherited = is_at(number);
  const int file = open();
  if (file < 0) return nullptr;
  struct stat facts{};
  const bool alike = ::fstat(file, &facts) == 0 && facts.st_size == sizeof(Ledger);
  void* memory = ::mmap(nullptr, sizeof(Ledger), PROT_READ | PROT_WRITE,
                        MAP_SHARED | MAP_POPULATE | (alike ? 0 : MAP_ANONYMOUS), file, 0);
  auto* ledger = memory != MAP_FAILED ? static_cast<Ledger*>(memory) : nullptr;
  if (ledger != nullptr && !alike) {
    ledger->commands_namespace = TimeNamespace::own().value_or(TimeNamespace{});
    ledger->trusted = true;  // No command will look.
    if (::pread(file, memory, kCommonSize, 0) != kCommonSize) ledger = nullptr;
  }
  if (!inherited) ::close(file);
  return ledger;
}

std::uint64_t own_pid_namespace() {
  struct stat facts{};
  return ::stat("/proc/self/ns/pid", &facts) == 0 ? facts.st_ino : 0;
}

std::optional<TimeNamespace> TimeNamespace::own() {
  std::array<std::int64_t, 2> ahead{};
  std::size_t lines = 0;
  clock::for_each_line<128>(
      "/proc/self/timens_offsets", [&](std::string_view line, std::string_view /*end*/) {
        std::array<char, 64> words{};
        line.copy(words.data(), words.size() - 1, std::min(line.find(' '), line.size()));
        char* rest = nullptr;
        const std::int64_t seconds = std::strtoll(words.data(), &rest, 10);
        ahead[lines++] = seconds * 1'000'000'000 + std::strtoll(rest, nullptr, 10);
        return lines < ahead.size();
      });
  if (lines < ahead.size()) return std::nullopt;
  return TimeNamespace{ahead[0], ahead[1]};
}

}  // namespace cotime::run
