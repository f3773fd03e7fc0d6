#include "daemon/standby/standby.h"

#include <spdlog/spdlog.h>

#include "common/base/kernel_clocks.h"
#include "common/platform/lost_pages.h"
#include "common/platform/memory_lock.h"
#include "common/platform/placement.h"
#include "common/platform/stable_counter.h"
#include "common/platform/stop_signal.h"
#include "common/platform/supervisor.h"
#include "common/rescue/mover.h"
#include "daemon/reference/reference_monitor.h"
#include "daemon/serve/startup_boost.h"
#include "daemon/standby/standby_session.h"
#include "monitor/shortfalls.h"
#include "monitor/trouble.h"
#include "protocol/regions/ownership.h"

namespace cotime::host {
namespace {

// Takes one shift after another, as daemons brief it.
class Standby {
 public:
  Standby(const Options& options, int priority)
      : options_(options),
        priority_(priority),
        faults_(platform::load_fault_points(options.fault_module, options.fault_argument)),
        link_(options.regions) {}

  [[nodiscard]] int news() const { return link_.descriptor(); }

  // Throws if another standby has the place.
  void follow_daemon() {
    link_trouble_.attempt([this] { hear(); }, "cannot stand by: ");
    if (session_ && session_->is_over()) {
      spdlog::info("standing down, since a daemon serves on other terms");
      session_.reset();
      if (!briefing_) link_.hang_up();
    }
    if (briefing_) take_up_briefing();
    if (!link_.connected()) briefing_.reset();
    // With no daemon to answer, it is as ready as it can be.
    if ((session_ || (!link_.connected() && !link_trouble_.stands())) && !std::exchange(ready_, true))
      platform::notify_supervisor("READY=1");
  }

  void poll() {
    if (session_) poll_trouble_.attempt([this] { session_->poll(); });
  }

  // False if a responder has hung.
  [[nodiscard]] bool supervise() { return !session_ || session_->responders().supervise(); }

 private:
  void hear() {
    if (auto briefing = link_.follow()) briefing_ = std::move(briefing);
  }

  void take_up_briefing() {
    if (session_ && !session_->has_terms_of(*briefing_)) session_.reset();
    if (const auto other = session_ ? std::nullopt : regions::standby_of(options_.regions))
      throw std::runtime_error(
          fmt::format("another standby, pid {}, has {}", *other, options_.regions.string()));
    const auto take_up = [this] {
      if (session_) return session_->adopt(briefing_->guests);
      session_.emplace(options_, priority_, *briefing_, faults_, answers_);
      spdlog::info("standing by for {} guests on {}", briefing_->guests.size(), briefing_->reference);
      if (!std::exchange(asks_, true)) keep_asking(SourceAddresses::of(options_.time_source), answers_);
    };
    if (session_trouble_.attempt(take_up, "cannot stand by: ")) briefing_.reset();
  }

  const Options& options_;
  int priority_;
  platform::FaultPoints& faults_;
  DaemonLink link_;
  std::optional<Briefing> briefing_;  // Until it has been taken up.
  std::shared_ptr<SourceAnswers> answers_ = std::make_shared<SourceAnswers>();
  bool asks_ = false;
  bool ready_ = false;
  monitor::Trouble link_trouble_;
  monitor::Trouble session_trouble_;
  monitor::Trouble poll_trouble_;
  std::optional<StandbySession> session_;
};

}  // namespace

void run_standby(Options options) {
  // The daemon's own core is not free for a second process, until the daemon has gone.
  options.mode = Mode::kWindows;
  options.cpu = -1;
  const platform::StopSignal stop;
  const platform::IsolatedCores isolated;
  if (!isolated.leave()) spdlog::warn("every CPU that the standby may use is isolated, so it runs on those");
  const int priority = StartupBoost(options.rescue_priority).granted();
  const auto mover = rescue::start_mover({}, false);
  platform::survive_lost_pages();
  platform::require_stable_counter();
  platform::MemoryLock memory_lock;
  memory_lock.renew();

  Standby standby(options, priority);
  const Nanos tick_period = std::min(kTickPeriod, platform::supervisor_period().value_or(kTickPeriod));
  Nanos poll_due{};
  Nanos tick_due{};
  const auto time_left = [&] {
    return std::max(std::min(poll_due, tick_due) - read_clock(CLOCK_MONOTONIC), Nanos::zero());
  };
  while (!stop.wait(time_left(), standby.news())) {
    standby.follow_daemon();
    const Nanos now = read_clock(CLOCK_MONOTONIC);
    if (now >= poll_due) {
      standby.poll();
      poll_due = now + kMachinePollPeriod;
    }
    if (now < tick_due) continue;
    static_cast<void>(isolated.leave());  // A rewritten cpuset resets every thread's cores.
    memory_lock.renew();
    monitor::log_shortfalls();
    if (standby.supervise()) platform::send_sign_of_life();
    tick_due = now + tick_period;
  }
}

}  // namespace cotime::host
