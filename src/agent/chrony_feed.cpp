#include "agent/chrony_feed.h"

#include <cotime.h>
#include <spdlog/spdlog.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <sys/time.h>

#include <chrono>
#include <mutex>
#include <utility>

#include "agent/clock_comparison.h"
#include "common/base/errors.h"
#include "common/control/control.h"
#include "common/platform/socket_address.h"
#include "common/platform/system_clock.h"
#include "library/api/kernel_clock.h"
#include "protocol/transport/layout.h"

namespace cotime::guest {
namespace {

using nlohmann::json;
using platform::SocketAddress;
using namespace std::chrono_literals;

// chronyd corrects a change of the host's rate about five samples later. At 10 ppm, the clock has 100 ms.
constexpr Nanos kPeriod = 12500us;
constexpr Nanos kOldestSample = 100ms;
// The kernel looks at its leap flag once a second.
constexpr Nanos kLeapReversal = 1500ms;
// chronyd takes no news of a leap in the day's last 5 s, so a reversal must have ended before them.
constexpr Nanos kLastLeapNews = 8s;
constexpr const char* kNotReading = "chronyd is not reading";

struct SockSample {
  timeval system_time{};
  double offset_s = 0;  // True time minus system time.
  int pulse = 0;
  int leap = 0;  // 1 to insert a second at the next midnight, 2 to delete one.
  int padding = 0;
  int magic = 0x534f434b;
};
static_assert(sizeof(SockSample) == 40);

// chronyd drops a sample that is marked unsynchronized, and a sample has no room for an error. So the host's
// state reaches it by the choice of socket.
std::filesystem::path free_running_socket(std::filesystem::path socket) {
  return socket.replace_filename(socket.stem().string() + "-free" + socket.extension().string());
}

class ChronyFeed final : public Service {
 public:
  explicit ChronyFeed(const ServiceContext& context) : context_(context), options_(context.options) {
    if (!options_.chrony_socket.empty()) {
      socket_ = new_socket();
      if (socket_.get() < 0) throw_errno("cannot make a socket for chrony");
      setting_ = system_clock_.emplace(CLOCK_REALTIME).setting();
      feeding_ = {"waiting", "the agent has only just started"};
    }
    context.commands.by_name["chrony"] = {[this](const json&) { return describe(); },
                                          control::Allow::kAnyone};
  }

  Nanos period() override { return options_.chrony_socket.empty() ? kIdlePeriod : kPeriod; }

  void tick() override {
    if (options_.chrony_socket.empty()) return;
    Feeding feeding = feed();
    if (stuck_ && feeding.state == "feeding") feeding = {"failing", kNotReading, feeding.comparison};
    if (feeding.state == "failing" && feeding_.state != "failing")
      spdlog::warn("cannot feed chrony at {}: {}", options_.chrony_socket.string(), feeding.detail);
    const std::scoped_lock lock(mutex_);
    if (feeding.state == "feeding") ++sent_;
    feeding_ = std::move(feeding);
  }

 private:
  struct Feeding {
    std::string_view state = "off";
    std::string detail;
    std::optional<ClockComparison> comparison;
  };

  Feeding feed() {
    if (!clock_) {
      cotime_clock* opened = nullptr;
      if (const int result = cotime_open(options_.clock.c_str(), &opened); result != 0)
        return {"waiting", cotime_strerror(result)};
      clock_.reset(opened);
    }
    const auto comparison = compare_clocks(clock_.get());
    cotime_standing host{};
    if (!comparison || cotime_host_standing(clock_.get(), &host) != 0) {
      const bool synced = cotime_now(clock_.get()).status == COTIME_SYNCED;
      return {"waiting", synced ? "the host has published no UTC for this epoch" : "the guest is not SYNCED"};
    }

    // A guest stays SYNCED long after its daemon has died, but the host's clock is steered on unseen.
    if (Nanos{host.age_ns} > kOldestSample)
      return {"waiting", "the daemon has not looked at the host's clock lately"};
    if (!is_worth_sending()) return {"failing", kNotReading, comparison};
    const int leap = leap_to_announce(host.leap, comparison->system_time - comparison->offset);
    const auto micros = std::chrono::floor<std::chrono::microseconds>(comparison->system_time);
    const SockSample sample{.system_time = {.tv_sec = micros / 1s, .tv_usec = (micros % 1s).count()},
                            .offset_s = -std::chrono::duration<double>(comparison->offset).count(),
                            .leap = leap < 0 ? 2 : leap};
    const bool follows = host.synchronized != 0 && host.source.state != COTIME_SOURCE_LOST;
    if (!follows && send(sample, free_running_))
      return {"feeding", "the host's clock follows nothing, and chronyd is told so", comparison};
    if ((!follows && errno == EAGAIN) || !send(sample, address_))
      return {"failing", errno == EAGAIN ? kNotReading : std::generic_category().message(errno), comparison};
    return {"feeding", follows ? "" : "the host's clock follows nothing, and chronyd cannot be told so",
            comparison};
  }

  // A step makes the kernel forget a leap until its flag has been lowered and raised again. Under
  // `leapsectz`, only the opposite leap makes chronyd lower it. A host that was stepped has probably
  // forgotten its own leap, and then the guest is left to forget it too.
  [[nodiscard]] int leap_to_announce(int leap, Nanos utc) {
    const auto now = std::chrono::steady_clock::now();
    const Nanos setting = system_clock_->setting();
    // `leapsectz` raises the flag hours before a host may, so a step before the host's news counts too.
    const bool is_news = std::exchange(leap_, leap) != leap;
    if (std::exchange(setting_, setting) != setting || is_news) reversed_until_ = now + kLeapReversal;
    if (leap == 0 || now >= reversed_until_ || 24h - utc % 24h < kLastLeapNews) return leap;
    const auto translation = context_.region()->as<transport::GuestRegion>().translations.latest();
    const bool host_will_leap =
        translation && (translation->segment.flags & records::Segment::kLeapInDoubt) == 0;
    return host_will_leap ? -leap : leap;
  }

  // chronyd's queue may have room for several seconds of samples, so a send that succeeds shows nothing. One
  // that does not read gets a sample only now and then, from a new socket, in case another has taken its
  // place.
  [[nodiscard]] bool is_worth_sending() {
    const auto now = std::chrono::steady_clock::now();
    int unread = 0;
    ::ioctl(socket_.get(), TIOCOUTQ, &unread);
    if (unread != 0 && now - none_unread_ <= 700ms) return !stuck_;
    none_unread_ = now;
    stuck_ = unread != 0;
    if (stuck_ || socket_.get() < 0) socket_ = new_socket();
    return true;
  }

  static platform::Descriptor new_socket() {
    return platform::Descriptor(::socket(AF_UNIX, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  }

  // Addressed each time, so that a chronyd that starts late or restarts needs no reconnecting.
  [[nodiscard]] bool send(const SockSample& sample, const std::optional<SocketAddress>& address) const {
    errno = ENOENT;
    return address &&
           ::sendto(socket_.get(), &sample, sizeof sample, 0, address->get(), address->size()) >= 0;
  }

  json describe() {
    const std::scoped_lock lock(mutex_);
    const auto& comparison = feeding_.comparison;
    const platform::SystemClock system;
    return {{"socket", options_.chrony_socket.string()},
            {"state", feeding_.state},
            {"detail", feeding_.detail},
            {"sent", sent_},
            {"tai_offset_s", std::chrono::round<std::chrono::seconds>(system.tai() - system.utc()).count()},
            {"offset_ns", comparison ? json(comparison->offset.count()) : json()},
            {"bound_ns", comparison ? json(comparison->bound.count()) : json()}};
  }

  const ServiceContext& context_;
  const Options& options_;
  std::optional<clock::KernelClock> system_clock_;  // Only if there is a feed.
  Nanos setting_{};
  int leap_ = 0;  // As the host last announced it.
  std::chrono::steady_clock::time_point reversed_until_;
  std::optional<SocketAddress> address_ = SocketAddress::of(options_.chrony_socket.native());
  std::chrono::steady_clock::time_point none_unread_;
  bool stuck_ = false;
  std::optional<SocketAddress> free_running_ =
      SocketAddress::of(free_running_socket(options_.chrony_socket).native());
  platform::Descriptor socket_;
  std::unique_ptr<cotime_clock, decltype(&cotime_close)> clock_{nullptr, cotime_close};
  std::mutex mutex_;  // Only tick() changes what follows.
  Feeding feeding_;
  std::uint64_t sent_ = 0;
};

}  // namespace

std::unique_ptr<Service> start_chrony_feed(const ServiceContext& context) {
  return std::make_unique<ChronyFeed>(context);
}

}  // namespace cotime::guest
