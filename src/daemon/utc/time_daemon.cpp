#include "daemon/utc/time_daemon.h"

#include <utility>

namespace cotime::host {
namespace {

using namespace std::chrono_literals;

// NTP gives a server up after eight polls with no answer. PTP's default is six seconds.
constexpr int kMissedWords = 8;
constexpr auto kLongestNtpPoll = 1024s;
constexpr auto kPtpSyncInterval = 1s;

}  // namespace

bool KernelWord::may_be_linuxptps() const {
  return standing.synchronized != 0 && !is_ntp_clients && age <= kMissedWords * kPtpSyncInterval;
}

KernelWord TimeDaemon::word(const platform::SystemClock::Discipline& discipline, Nanos since_last) {
  constexpr auto kGrowthEachSecond = records::Standing::kGrowthEachSecond;
  // ntpd starts by writing 16 for both errors, where it means seconds, before it has heard any server.
  constexpr auto kStartOfNtpd = 16us;

  const timex& values = discipline.values;
  const std::chrono::microseconds maximum{values.maxerror};
  const std::chrono::microseconds estimate{values.esterror};
  const std::chrono::seconds oldest_word{maximum / kGrowthEachSecond};
  const auto remainder = maximum % kGrowthEachSecond;

  // A stated error can be a multiple of the growth too. But a 0 cannot have grown faster than time passed.
  // The extra second is for a kernel that had yet to add the last one.
  const auto possible = oldest_zero_ + std::chrono::ceil<std::chrono::seconds>(since_last) + 1s;
  const bool stated = remainder != 0us || oldest_word > possible;
  if (discipline.state < 0) {
    oldest_zero_ = possible;
    return {};
  }
  const bool only_grown =
      void_error_ && maximum >= *void_error_ && *void_error_ % kGrowthEachSecond == remainder;
  void_error_ = std::exchange(slept_, false) || only_grown ? std::optional{maximum} : std::nullopt;
  oldest_zero_ = stated || discipline.state == TIME_ERROR ? 0s : oldest_word;
  if (discipline.state == TIME_ERROR || (estimate == kStartOfNtpd && remainder == kStartOfNtpd)) return {};
  if (oldest_word > kMissedWords * kLongestNtpPoll) return {};

  // Of those that state no error, only NTP clients use the kernel's phase-locked loop. chronyd does not, and
  // rounds an error of under 1 us down to none.
  KernelWord word{{.synchronized = 1}, oldest_word, stated || (values.status & STA_PLL) != 0};
  // The daemons round down to a microsecond.
  if (stated && !void_error_)
    word.standing = {.synchronized = 1, .max_error = maximum + 1us, .estimated_error = estimate};
  return word;
}

}  // namespace cotime::host
