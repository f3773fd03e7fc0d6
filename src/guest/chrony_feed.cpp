#include "guest/chrony_feed.h"

#include <cotime.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>
#include <sys/time.h>
#include <sys/un.h>

#include <chrono>
#include <mutex>

#include "base/errors.h"
#include "control/control.h"

namespace cotime::guest {
namespace {

using nlohmann::json;
using namespace std::chrono_literals;

struct SockSample {
  timeval system_time{};
  double offset_s = 0;  // True time minus system time.
  int pulse = 0;
  int leap = 0;
  int padding = 0;
  int magic = 0x534f434b;
};
static_assert(sizeof(SockSample) == 40);

// A reading, between two reads of the system clock.
struct Comparison {
  cotime_reading reading{};
  Nanos system_time{};
  Nanos width = kUnbounded;
};

Nanos system_now() { return std::chrono::system_clock::now().time_since_epoch(); }

// The first try runs on cold caches, and any may be interrupted.
Comparison tightest_comparison(cotime_clock* clock) {
  constexpr int kTries = 5;
  Comparison best;
  for (int attempt = 0; attempt < kTries; ++attempt) {
    const Nanos before = system_now();
    const cotime_reading reading = cotime_now(clock);
    const Nanos width = system_now() - before;
    if (width >= Nanos{} && width < best.width) best = {reading, before + width / 2, width};
  }
  return best;
}

class ChronyFeed final : public Service {
 public:
  explicit ChronyFeed(const ServiceContext& context) : options_(context.options), control_(context.control) {
    const std::string& path = options_.chrony_socket.native();
    if (path.size() >= sizeof address_.sun_path)
      throw BadInput("chrony-socket: a socket's path holds at most 107 bytes: " + path);
    path.copy(address_.sun_path, path.size());
    if (!path.empty()) {
      socket_ = platform::Descriptor(::socket(AF_UNIX, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
      if (socket_.get() < 0) throw_errno("cannot make a socket for chrony");
      outcome_ = {"waiting", "the agent has only just started"};
    }
    control_.add("chrony", [this](const json&) { return describe(); }, control::Allow::kAnyone);
  }
  ~ChronyFeed() override { control_.remove("chrony"); }

  Nanos period() override { return options_.chrony_socket.empty() ? kIdlePeriod : 100ms; }

  void tick() override {
    if (options_.chrony_socket.empty()) return;
    Outcome outcome = feed();
    if (outcome.state == "failing" && outcome_.state != "failing")
      spdlog::warn("cannot feed chrony at {}: {}", options_.chrony_socket.string(), outcome.detail);
    const std::scoped_lock lock(mutex_);
    if (outcome.state == "feeding") ++sent_;
    outcome_ = std::move(outcome);
  }

 private:
  struct Outcome {
    std::string_view state = "off";
    std::string detail;
  };

  Outcome feed() {
    if (!clock_) {
      cotime_clock* opened = nullptr;
      if (const int result = cotime_open(options_.clock.c_str(), &opened); result != 0)
        return {"waiting", cotime_strerror(result)};
      clock_.reset(opened);
    }
    const Comparison comparison = tightest_comparison(clock_.get());
    if (comparison.reading.status != COTIME_SYNCED) return {"waiting", "the guest is not SYNCED"};
    cotime_reading utc{};
    if (cotime_to_utc(clock_.get(), &comparison.reading, &utc) != 0 || utc.error_ns == COTIME_UNBOUNDED)
      return {"waiting", "the host has published no UTC"};

    const auto micros = std::chrono::floor<std::chrono::microseconds>(comparison.system_time);
    const SockSample sample{
        .system_time = {.tv_sec = micros / 1s, .tv_usec = (micros % 1s).count()},
        .offset_s = std::chrono::duration<double>(Nanos{utc.time_ns} - comparison.system_time).count()};
    // Addressed each time, so that a chronyd that starts late or restarts needs no reconnecting.
    if (::sendto(socket_.get(), &sample, sizeof sample, 0, reinterpret_cast<const sockaddr*>(&address_),
                 sizeof address_) < 0)
      return {"failing", errno == EAGAIN ? "chronyd is not reading" : std::generic_category().message(errno)};
    return {"feeding", ""};
  }

  json describe() {
    const std::scoped_lock lock(mutex_);
    return {{"socket", options_.chrony_socket.string()},
            {"state", outcome_.state},
            {"detail", outcome_.detail},
            {"sent", sent_}};
  }

  const Options& options_;
  control::Server& control_;
  sockaddr_un address_{.sun_family = AF_UNIX};
  platform::Descriptor socket_;
  std::unique_ptr<cotime_clock, decltype(&cotime_close)> clock_{nullptr, cotime_close};
  std::mutex mutex_;  // Only tick() changes what follows.
  Outcome outcome_;
  std::uint64_t sent_ = 0;
};

}  // namespace

std::unique_ptr<Service> start_chrony_feed(const ServiceContext& context) {
  return std::make_unique<ChronyFeed>(context);
}

}  // namespace cotime::guest
