#include "daemon/reference/reference_monitor.h"

#include <poll.h>
#include <spdlog/spdlog.h>

#include "daemon/reference/sleep_hook.h"
#include "protocol/records/claim.h"
#include "protocol/records/marking.h"
#include "protocol/regions/folder_lock.h"
#include "protocol/regions/repair.h"
#include "protocol/transport/identity.h"
#include "protocol/transport/marking.h"

namespace cotime::host {
namespace {

using records::ReferenceState;

// The guests' TSCs have moved already, so the daemon hardly waits for a command that is marking.
constexpr Nanos kMarkingPatience = std::chrono::milliseconds{5};

// Only a VM's TSC is in KVM's hands. A guest that lies about this harms none but itself.
bool is_process(const Member& member) {
  const auto report = member.region().report.read();
  return report && report->vouching.pauses == records::PauseVouching::kProcess;
}

// The timescale stands for the choice of reference. It is never 0.
std::uint64_t terms_of(std::uint64_t timescale, double steering_limit_ppm) {
  return transport::identity_of(fmt::format("{}/{}", timescale, steering_limit_ppm)) | 1U;
}

ReferenceRate::Sample sample_of(const Reference& reference) {
  std::array<ReferenceRate::Sample, 4> tries;
  for (auto& each : tries)
    each = {read_clock(CLOCK_MONOTONIC_RAW), reference.now(), read_clock(CLOCK_MONOTONIC_RAW)};
  return std::ranges::min(tries, {}, [](const auto& each) { return each.after - each.before; });
}

ReferenceRate first_rate(const Reference& reference, std::uint64_t timescale) {
  const auto noted = reference.news().notes->rate.read();
  return noted && noted->timescale == timescale ? noted->rate : ReferenceRate{sample_of(reference)};
}

}  // namespace

ReferenceState trouble_in(const platform::MachineNews& news) {
  if (news.sources.tsc_withdrawn()) return ReferenceState::kTscWithdrawn;
  if (news.suspending || news.resumed) return ReferenceState::kSuspended;
  return news.source_changed ? ReferenceState::kSourceChanged : ReferenceState::kFine;
}

void mark_vms(const std::filesystem::path& regions, const PortTable& port_table) {
  const regions::FolderLock turn(regions, kMarkingPatience);
  for (const Member& member : port_table.members) {
    if (!is_process(member)) transport::raise_marker(member.region().host_status);
  }
  spdlog::warn("a CPU came online, which can move the TSCs of VMs; they are marked");
}

ReferenceMonitor::ReferenceMonitor(const Options& options, Reference& reference, std::uint64_t host_id)
    : suspend_notice_(suspend_notice(options.regions)),
      reference_(reference),
      machine_(suspend_notice_, platform::MachineWatch::Cpus::kWatched),
      timescale_(options, reference, host_id),
      declared_ppm_(options.steering_limit_ppm),
      rate_(first_rate(reference, timescale_.id())) {
  // This takes some milliseconds, over which the reference's first rate is measured.
  static_cast<void>(measured_tick_scale());
}

bool ReferenceMonitor::wait(const platform::StopSignal& stop, Nanos end, int also) const {
  const Nanos next_poll = serves_vms_ ? kMachinePollPeriod : Nanos::max();
  while (!stop.wait(std::clamp(end - read_clock(CLOCK_MONOTONIC), Nanos::zero(), next_poll), also)) {
    pollfd other{.fd = also, .events = POLLIN};
    if (read_clock(CLOCK_MONOTONIC) >= end || machine_.stirred() || ::poll(&other, 1, 0) != 0) return false;
  }
  return true;
}

void ReferenceMonitor::poll(records::HostInfo& info, const PortTable& port_table, bool folder_is_quiet) {
  const platform::MachineNews news = machine_.poll(!folder_is_quiet);
  reference_.mend();
  const bool new_timescale = timescale_.update();
  if (new_timescale) spdlog::warn("the reference was set to another time; a new timescale begins");
  trouble_ = trouble_in(news);
  if (trouble_ == ReferenceState::kFine && new_timescale) trouble_ = ReferenceState::kStepped;
  trouble_is_ahead_ = trouble_ == ReferenceState::kSuspended && !news.resumed;

  Reference::News& told = reference_.news();
  // Responders answer a trouble with an alarm, which says that readings were wrong unless one is held
  // already.
  if (trouble_is_ahead_) {
    for (const Member& member : port_table.members) tell(member);
  }
  if (trouble_ != ReferenceState::kFine) told.tell_of(trouble_);
  told.timescale = info.timescale = timescale_.id();
  // This dismisses a standby on other terms, before any guest hears of the new ones.
  told.notes->duty.terms = told.terms = terms_of(timescale_.id(), declared_ppm_);
  if (reference_.steered()) measure_steering(info);
  info.read_time = reference_.read_time();
  info.reference_on_tsc = !reference_.steered() && news.sources.current == "tsc" ? 1 : 0;
  const bool untroubled = trouble_ == ReferenceState::kFine && info.reference == ReferenceState::kFine;
  info.tick = ticks_.note(sample_tsc(), info.reference_on_tsc == 1 && untroubled);
  serves_vms_ = false;
  for (const Member& member : port_table.members) {
    tell(member);
    // A marker may follow the lifting at once. By then the agent must know that the reference has not
    // stepped.
    records::HostStatus& host_status = member.region().host_status;
    if (news.resumed && !news.suspending && reference_.settable())
      host_status.date_alarm(records::ServedReference(host_status).now());
    serves_vms_ = serves_vms_ || !is_process(member);
  }
  if (news.cpu_started) mark_vms(suspend_notice_.parent_path(), port_table);
}

void ReferenceMonitor::hear(const SourceAnswers& answers) {
  if (const auto answer = answers.read(); answer && !reference_.is_device())
    lasting_ppm_ = answer->lasting_ppm;
}

void ReferenceMonitor::measure_steering(records::HostInfo& info) {
  const bool troubled = info.reference != ReferenceState::kFine || trouble_ != ReferenceState::kFine;
  rate_.note(sample_of(reference_), declared_ppm_, troubled, lasting_ppm_);
  reference_.news().notes->rate.write({timescale_.id(), rate_});
  info.steering_limit_ppm = rate_.limit_ppm(declared_ppm_);
  info.steering_ppm = rate_.present().ppm;
  info.steering_doubt_ppm = rate_.present().doubt_ppm;
  info.steering_lag_ppm = rate_.lag_ppm();
}

void ReferenceMonitor::tell_newcomers(std::span<const Member> newcomers) {
  for (const Member& member : newcomers) {
    tell(member);
    serves_vms_ = serves_vms_ || !is_process(member);
  }
}

// It also mends what a guest has written over, which would otherwise outlast that guest's reboot.
void ReferenceMonitor::tell(const Member& member) const {
  records::HostStatus& host_status = member.region().host_status;
  const records::Signal signal = host_status.signal();
  if (const std::int64_t own = records::own_namespace_word(); host_status.namespace_word != own)
    host_status.namespace_word = own;
  auto& claim = member.mapping->as<records::Claim>(records::kClaimOffset);
  if (!signal.present()) regions::note_damage(claim, host_status);
  if (host_status.timescale != timescale_.id() || host_status.reference != reference_.code())
    host_status.serve(timescale_.id(), reference_.code(), timescale_.left_unstepped());
  // If the region is in fact being removed, it is voided again when it has gone.
  if (signal.voided() && !member.mapping->replaced()) {
    claim.put_back = claim.page.load();
    host_status.signal_word &= ~records::Signal::kVoid;
  }

  if (trouble_ == ReferenceState::kSuspended || trouble_ == ReferenceState::kTscWithdrawn) {
    if (!signal.held()) trouble_is_ahead_ ? host_status.hold_warning() : host_status.hold_alarm();
    return;
  }
  // The hook leaves its notice before it holds an alarm, so this order cannot clear one too soon.
  if (std::error_code error; signal.held() && !std::filesystem::exists(suspend_notice_, error))
    host_status.lift_alarm(records::ServedReference(host_status).now());
}

}  // namespace cotime::host
