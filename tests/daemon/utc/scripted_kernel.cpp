// Preloaded into chronyd, in place of a guest's kernel and agent. Time passes only as scripted, so a run is
// repeatable and takes milliseconds. The machine's own clock is untouched.
//
// $FEED_SOCKET is chronyd's socket. $FEED_SCRIPT is "FEED_PERIOD_S PPM NOISE_S SEED". The host slews by PPM
// in every second stretch of kStretchS. At the end, it prints the system clock's largest error, the longest
// time from the end of a slew to an error of over 1 us, both in seconds, and the number of steps.
#include <dlfcn.h>
#include <sys/select.h>
#include <sys/socket.h>
#include <sys/time.h>
#include <sys/timex.h>
#include <sys/un.h>
#include <unistd.h>

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <cstdlib>
#include <ctime>
#include <iostream>
#include <random>
#include <sstream>
#include <string_view>

namespace {

constexpr std::int64_t kStartDate = 1'800'000'000;
constexpr double kSettledS = 10;
constexpr double kStretchS =
    3.003;  // Each change of rate then meets the feed and the polls in another phase.
constexpr int kStretches = 40;
constexpr double kLookAgeS = 0.01;  // The daemon's latest sample of the host's clock is at most this old.
constexpr long kNominalTick = 10'000;

class Guest {
 public:
  Guest() {
    std::uint32_t seed = 0;
    std::istringstream{std::getenv("FEED_SCRIPT")} >> feed_period_s_ >> slew_ppm_ >> noise_s_ >> seed;
    random_.seed(seed);
    std::string_view{std::getenv("FEED_SOCKET")}.copy(address_.sun_path, sizeof address_.sun_path - 1);
  }

  timespec read() {
    pass(30e-9);  // chronyd measures the clock's precision by reading it until it moves.
    const auto nanoseconds = std::llround((now_s_ + guest_gain_s_) * 1e9);
    return {kStartDate + nanoseconds / 1'000'000'000, nanoseconds % 1'000'000'000};
  }

  // Returns early if the agent sends a sample.
  void sleep(double seconds) {
    const bool is_fed = now_s_ + seconds >= next_sample_s_;
    pass(is_fed ? std::max(next_sample_s_ - now_s_, 0.0) : seconds);
    if (is_fed) feed();
    if (now_s_ < kSettledS + kStretches * kStretchS) return;
    std::cout << worst_s_ << ' ' << settling_s_ << ' ' << steps_ << std::flush;
    std::_Exit(0);
  }

  void adjust(timex& values) {
    if ((values.modes & ADJ_SETOFFSET) != 0) {
      guest_gain_s_ +=
          static_cast<double>(values.time.tv_sec) + static_cast<double>(values.time.tv_usec) * 1e-9;
      values.maxerror = 16'000'000;  // chronyd takes this for proof that the step has worked.
      if (now_s_ > kSettledS) ++steps_;
    }
    if ((values.modes & ADJ_TICK) != 0) tick_ = values.tick;
    if ((values.modes & ADJ_FREQUENCY) != 0) frequency_ = values.freq;
    values.tick = tick_;
    values.freq = frequency_;
  }

 private:
  [[nodiscard]] double host_gain_s(double at_s) const {
    const double since = std::max(at_s - kSettledS, 0.0);
    const double pairs = std::floor(since / (2 * kStretchS));
    return slew_ppm_ * 1e-6 * (pairs * kStretchS + std::min(since - pairs * 2 * kStretchS, kStretchS));
  }

  void pass(double seconds) {
    const double ppm =
        static_cast<double>(tick_ - kNominalTick) * 100 + static_cast<double>(frequency_) / 65536;
    now_s_ += seconds;
    guest_gain_s_ += seconds * ppm * 1e-6;
    const double error_s = std::abs(guest_gain_s_ - host_gain_s(now_s_));
    if (now_s_ <= kSettledS) return;
    worst_s_ = std::max(worst_s_, error_s);
    // During a slew this feed stays behind by kLookAgeS, so only the end of one shows chronyd's own time.
    const double since_end_s = std::fmod(now_s_ - kSettledS, 2 * kStretchS) - kStretchS;
    if (error_s > 1e-6) settling_s_ = std::max(settling_s_, since_end_s);
  }

  void feed() {
    const timespec now = read();
    const double noise_s = std::normal_distribution{0.0, noise_s_}(random_);
    const struct {
      timeval system_time;
      double offset_s;
      int pulse, leap, padding, magic;
    } sample{{now.tv_sec, now.tv_nsec / 1000},
             host_gain_s(now_s_ - kLookAgeS) - guest_gain_s_ + noise_s,
             0,
             0,
             0,
             0x534f434b};
    ::sendto(socket_, &sample, sizeof sample, 0, reinterpret_cast<const sockaddr*>(&address_),
             sizeof address_);
    next_sample_s_ += feed_period_s_;
  }

  double feed_period_s_ = 0;
  double slew_ppm_ = 0;
  double noise_s_ = 0;
  std::mt19937 random_;  // NOLINT(cert-msc32-c,cert-msc51-cpp): the script has the seed.
  sockaddr_un address_{.sun_family = AF_UNIX};
  int socket_ = ::socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0);

  double now_s_ = 0;
  double next_sample_s_ = 0;
  double guest_gain_s_ = 0;
  long tick_ = kNominalTick;
  long frequency_ = 0;

  double worst_s_ = 0;
  double settling_s_ = 0;
  int steps_ = 0;
};

Guest& guest() {
  static Guest only;
  return only;
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name): the C library's names are reserved.
extern "C" int clock_gettime(clockid_t /*clock*/, timespec* time) noexcept {
  *time = guest().read();
  return 0;
}

extern "C" int adjtimex(timex* values) noexcept {
  guest().adjust(*values);
  return TIME_OK;
}

extern "C" int settimeofday(const timeval* /*time*/, const struct timezone* /*zone*/) noexcept {
  std::abort();
}

extern "C" int select(int count, fd_set* readable, fd_set* writable, fd_set* failed, timeval* timeout) {
  static const auto real = reinterpret_cast<decltype(&select)>(::dlsym(RTLD_NEXT, "select"));
  const double seconds = static_cast<double>(timeout->tv_sec) + static_cast<double>(timeout->tv_usec) * 1e-6;
  guest().sleep(seconds + 1e-6);
  timeval none{};
  return real(count, readable, writable, failed, &none);
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
