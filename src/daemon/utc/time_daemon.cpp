#include "daemon/utc/time_daemon.h"

#include <utility>

namespace cotime::host {

records::Standing TimeDaemon::standing(const platform::SystemClock::Discipline& discipline,
                                       Nanos since_last) {
  using namespace std::chrono_literals;
  constexpr auto kGrowthEachSecond = records::Standing::kGrowthEachSecond;
  // ntpd starts by writing 16 for both errors, where it means seconds, before it has heard any server.
  constexpr auto kStartOfNtpd = 16us;
  // NTP gives a server up after eight polls with no answer. PTP's default is six seconds.
  constexpr int kMissedWords = 8;
  constexpr auto kLongestNtpPoll = 1024s;
  constexpr auto kPtpSyncInterval = 1s;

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

  // Of those that state no error, only NTP clients use the kernel's phase-locked loop. chronyd does not, and
  // rounds an error of under 1 us down to none.
  const bool uses_pll = (values.status & STA_PLL) != 0;
  ntp_clients_error_ = uses_pll ? kUnbounded : Nanos{};
  if (stated) ntp_clients_error_ = estimate;
  const bool following = source_.state == records::SourceState::kFollowing;
  const bool may_poll =
      stated || uses_pll || (following && source_.program == records::SourceProgram::kChronyd);
  // phc2sys goes on copying a network card's clock when that follows nothing.
  const bool adrift =
      source_.state == records::SourceState::kLost || source_.state == records::SourceState::kUnreachable;
  if (!may_poll && adrift && source_.program == records::SourceProgram::kPtp4l) return {};
  if (oldest_word > kMissedWords * (may_poll ? kLongestNtpPoll : kPtpSyncInterval)) return {};
  if (!stated || void_error_) return {.synchronized = 1};
  // The daemons round down to a microsecond.
  return {.synchronized = 1, .max_error = maximum + 1us, .estimated_error = estimate};
}

}  // namespace cotime::host
