#include "sim/live/vcpu.h"

#include <algorithm>
#include <cerrno>

#include "common/base/errors.h"
#include "common/platform/scheduling.h"
#include "protocol/transport/thread_timer.h"

namespace cotime::sim {

Vcpu::Vcpu(const Setting& setting, std::size_t guest, std::size_t number) : shared_(setting.shared) {
  for (std::size_t index = 0; index < setting.scenario.events.size(); ++index) {
    const Event& event = setting.scenario.events[index];
    const auto* const gaps = event.as<Gaps>();
    if (gaps == nullptr || gaps->process != Process::kVcpu || !event.guests[guest]) continue;
    Source& source = sources_.emplace_back(index, GapDraws(setting.scenario, event, *gaps, guest, number));
    source.gap = source.draws.next();
  }
  struct sigaction action{};
  action.sa_sigaction = on_timer;
  action.sa_flags = SA_SIGINFO;
  ::sigaction(SIGALRM, &action, nullptr);
  if (!transport::create_thread_timer(SIGALRM, timer_, this)) throw_errno("cannot make a timer");
  const itimerspec at_once{.it_value = {.tv_nsec = 1}};
  if (::timer_settime(timer_, 0, &at_once, nullptr) != 0) throw_errno("cannot set a timer");
}

Vcpu::~Vcpu() { static_cast<void>(::timer_delete(timer_)); }

void Vcpu::on_timer(int /*signal*/, siginfo_t* info, void* /*context*/) {
  const int saved = errno;
  if (info->si_code == SI_TIMER) static_cast<Vcpu*>(info->si_value.sival_ptr)->sit_out_gaps();
  errno = saved;
}

void Vcpu::sit_out_gaps() {
  Nanos next = Nanos::max();
  for (Source& source : sources_) {
    for (; source.gap && source.gap->at <= shared_.now(); source.gap = source.draws.next()) {
      const Nanos left = source.gap->until - shared_.now();
      if (left > Nanos::zero()) ++shared_.shared_hits.at(source.event);
      platform::sleep_for(left);
    }
    if (source.gap) next = std::min(next, source.gap->at);
  }
  if (next == Nanos::max()) return;
  const itimerspec once{.it_value = to_timespec(std::max(next - shared_.now(), Nanos{1}))};
  static_cast<void>(::timer_settime(timer_, 0, &once, nullptr));
}

}  // namespace cotime::sim
