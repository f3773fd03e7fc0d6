#include "host/lookout.h"

#include <poll.h>
#include <spdlog/spdlog.h>

#include "host/sleep_hook.h"
#include "records/claim.h"
#include "records/marking.h"
#include "regions/folder_lock.h"
#include "transport/marking.h"

namespace cotime::host {
namespace {

using records::ReferenceState;

// The kernel announces a withdrawn TSC to no unprivileged program. Each glance costs a wake-up, which
// is 0.2% of a core at this pace (journal/moving-tscs.md).
constexpr Nanos kGlancePeriod = std::chrono::milliseconds{50};

// The guests' TSCs have moved already, so the daemon hardly waits for a command that is marking.
constexpr Nanos kMarkingPatience = std::chrono::milliseconds{5};

// Only a VM's TSC is in KVM's hands. A guest that lies about this harms none but itself.
bool is_process(const Member& member) {
  const auto report = member.region().report.read();
  return report && report->vouching.pauses == records::PauseVouching::kProcess;
}

ReferenceState trouble_in(const platform::MachineNews& news, bool new_timescale) {
  if (news.sources.tsc_withdrawn()) return ReferenceState::kTscWithdrawn;
  if (news.suspending || news.resumed) return ReferenceState::kSuspended;
  if (news.source_changed) return ReferenceState::kSourceChanged;
  return new_timescale ? ReferenceState::kStepped : ReferenceState::kFine;
}

ReferenceRate::Sighting sighting_of(const Reference& reference) {
  std::array<ReferenceRate::Sighting, 4> tries;
  for (auto& each : tries)
    each = {read_clock(CLOCK_MONOTONIC_RAW), reference.now(), read_clock(CLOCK_MONOTONIC_RAW)};
  return std::ranges::min(tries, {}, [](const auto& each) { return each.after - each.before; });
}

ReferenceRate first_rate(const Reference& reference, std::uint64_t timescale) {
  const auto noted = reference.news().notes->rate.read();
  return noted && noted->timescale == timescale ? noted->rate : ReferenceRate{sighting_of(reference)};
}

}  // namespace

Lookout::Lookout(const Options& options, Reference& reference, std::uint64_t host_id)
    : suspend_notice_(suspend_notice(options.regions)),
      reference_(reference),
      machine_(suspend_notice_, platform::MachineWatch::Cpus::kWatched),
      timescale_(options, reference, host_id),
      declared_ppm_(options.steering_limit_ppm),
      rate_(first_rate(reference, timescale_.id())),
      counter_(options),
      accountant_(reference.steered(), reference.settable()) {}

bool Lookout::wait(const platform::StopSignal& stop, Nanos end, int also) const {
  const Nanos glance = serves_vms_ ? kGlancePeriod : Nanos::max();
  while (!stop.wait(std::clamp(end - read_clock(CLOCK_MONOTONIC), Nanos::zero(), glance), also)) {
    pollfd other{.fd = also, .events = POLLIN};
    if (read_clock(CLOCK_MONOTONIC) >= end || machine_.stirred() || ::poll(&other, 1, 0) != 0) return false;
  }
  return true;
}

void Lookout::look(records::HostInfo& info, const PortTable& port_table, bool folder_is_quiet) {
  const platform::MachineNews news = machine_.look(!folder_is_quiet);
  reference_.mend();
  const bool new_timescale = timescale_.update();
  if (new_timescale) spdlog::warn("the reference was set to another time; a new timescale begins");
  trouble_ = trouble_in(news, new_timescale);
  trouble_is_ahead_ = trouble_ == ReferenceState::kSuspended && !news.resumed;

  Reference::News& told = reference_.news();
  if (trouble_ != ReferenceState::kFine) {
    told.last_trouble = trouble_;
    ++told.troubles;
  }
  told.timescale = info.timescale = timescale_.id();
  if (reference_.steered()) measure_steering(info);
  info.read_time = reference_.read_time();
  info.reference_on_tsc = !reference_.steered() && news.sources.current == "tsc" ? 1 : 0;
  const bool counters_moved =
      news.slept || news.cpu_started || news.source_changed || news.sources.tsc_withdrawn();
  info.account =
      accountant_.note(timescale_.id(), {counter_.now(), reference_.now(), counter_.now()}, counters_moved);
  serves_vms_ = false;
  std::optional<regions::FolderLock> turn;
  if (news.cpu_started) turn.emplace(suspend_notice_.parent_path(), kMarkingPatience);
  for (const Member& member : port_table.members) {
    tell(member);
    // A marker may follow the lifting at once. By then the agent must know that the reference has not
    // stepped.
    records::HostStatus& host_status = member.region().host_status;
    if (news.resumed && !news.suspending && reference_.settable())
      host_status.date_alarm(records::ServedReference(host_status).now());
    if (is_process(member)) continue;
    serves_vms_ = true;
    if (news.cpu_started) transport::raise_marker(host_status);
  }
  if (news.cpu_started) spdlog::warn("a CPU came online, which can move the TSCs of VMs; they are marked");
}

void Lookout::hear(const SourceAnswers& answers) {
  if (const auto answer = answers.read(); answer && !reference_.is_device())
    lasting_ppm_ = answer->lasting_ppm;
}

void Lookout::measure_steering(records::HostInfo& info) {
  const bool troubled = info.reference != ReferenceState::kFine || trouble_ != ReferenceState::kFine;
  rate_.note(sighting_of(reference_), declared_ppm_, troubled, lasting_ppm_);
  reference_.news().notes->rate.write({timescale_.id(), rate_});
  info.steering_limit_ppm = rate_.limit_ppm(declared_ppm_);
  info.steering_ppm = rate_.present().ppm;
  info.steering_doubt_ppm = rate_.present().doubt_ppm;
  info.steering_lag_ppm = rate_.lag_ppm();
}

void Lookout::welcome(std::span<const Member> newcomers) {
  for (const Member& member : newcomers) {
    tell(member);
    serves_vms_ = serves_vms_ || !is_process(member);
  }
}

// It also mends what a guest has written over, which would otherwise outlast that guest's reboot.
void Lookout::tell(const Member& member) const {
  records::HostStatus& host_status = member.region().host_status;
  const records::Signal signal = host_status.signal();
  if (const std::int64_t own = records::own_namespace_word(); host_status.namespace_word != own)
    host_status.namespace_word = own;
  if (!signal.present() || host_status.timescale != timescale_.id() ||
      host_status.reference != reference_.code())
    host_status.serve(timescale_.id(), reference_.code(), timescale_.left_unstepped());
  // If the region is in fact being removed, it is voided again when it has gone.
  if (signal.voided() && !member.mapping->replaced()) {
    auto& claim = member.mapping->as<records::Claim>(records::kClaimOffset);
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
