#include "daemon/standby/stepped_host.h"

#include <fmt/format.h>
#include <sys/mman.h>

#include "protocol/transport/identity.h"

namespace cotime::stepped {
namespace {

using namespace std::chrono_literals;

constexpr Nanos kSamplePeriod = 50ms;  // Of a main thread.
constexpr Nanos kStampPeriod = 2ms;
constexpr std::size_t kPage = 4096;
constexpr std::size_t kNotesSize = (sizeof(host::DaemonNotes) + kPage - 1) / kPage * kPage;

}  // namespace

Host::Process::Process(Role role, const Settings& settings, const std::filesystem::path& counter)
    : options{.role = role,
              .reference = settings.reference,
              .steering_limit_ppm = settings.steering_limit_ppm,
              .counter = counter},
      reference(settings.reference) {}

Host::Host(const Settings& settings, const Witness::Complain& complain)
    : settings_(settings),
      complain_(complain),
      clocks_(folder_ / "counter", settings.steering_limit_ppm == 0),
      room_for_notes_(share("notes", 2 * kNotesSize)),
      notes_(room_for_notes_, &room_for_notes_->as<host::DaemonNotes>()) {
  port_table_->ring = share("ring", sizeof(transport::RingRegion));
  shared_.pop_back();  // It is only a way for requests to come, and these guests use their lanes.
  port_table_->members.reserve(2);
  for (const std::uint16_t port : std::initializer_list<std::uint16_t>{1, 2}) {
    const std::string name = fmt::format("guest{}", port);
    const host::Member& member = port_table_->members.emplace_back(
        name, 100U + port, port, port, share(name, sizeof(transport::GuestRegion)));
    member.region().host_status.signal_word = records::Signal::kFresh;
    guests_.emplace_back(member, clocks_, complain);
  }
  clocks_.at_each_read = [this] { glance(); };
  start_daemon(settings);
}

std::shared_ptr<const platform::Mapping> Host::share(const std::string& name, std::size_t size) {
  auto mapping = std::make_shared<const platform::Mapping>(folder_.write(name, std::string(size, '\0')),
                                                           platform::Access::kWrite);
  auto* const start = &mapping->as<std::byte>();
  if (::mmap(start, size, PROT_READ | PROT_WRITE, MAP_FIXED | MAP_PRIVATE | MAP_ANONYMOUS, -1, 0) != start)
    throw_errno("mmap");
  shared_.emplace_back(start, size);
  return mapping;
}

void Host::glance() {
  for (Witness& guest : guests_) guest.glance();
}

void Host::stamp() {
  next_stamp_ = clocks_.now() + kStampPeriod;
  for (Witness& guest : guests_) guest.stamp();
  if (!daemon_is_slow_) return;
  for (Witness& guest : guests_) guest.book();
  for (const host::Member& member : port_table_->members)
    daemon_->group->taken.guests[member.port].lane = member.region().lane.checksum();
}

// A stopped process may go on to find a fault that the other has dealt with, and so begin a second trouble.
void Host::recover() {
  run_for(rounds::kTick);
  const Nanos since = clocks_.now();
  do {
    if (clocks_.now() - since > 2 * host::kHoldDown) return complain_("no recovery");
    run_for(rounds::kTick);
  } while (
      !std::ranges::all_of(guests_, [since](const Witness& guest) { return guest.is_served_since(since); }));
}

void Host::run_for(Nanos time) { static_cast<void>(run_until(clocks_.now() + time, nullptr)); }

bool Host::step_until(Nanos end, Role role) { return run_until(end, &process(role)); }

std::pair<const Host::Process*, Host::Task*> Host::next_to_wake() {
  std::pair<const Process*, Task*> next;
  for (Process& process : processes_) {
    for (Task& task : process.tasks) {
      if (!process.dead && !task.stopped && (next.second == nullptr || task.wakes < next.second->wakes))
        next = {&process, &task};
    }
  }
  return next;
}

// A thread runs until it sleeps, which takes it some microseconds.
bool Host::run_until(Nanos end, const Process* stepped) {
  for (;;) {
    const auto [owner, next] = next_to_wake();
    const Nanos wakes = next != nullptr ? next->wakes : Nanos::max();
    clocks_.go_to(std::max(clocks_.now(), std::min({wakes, next_stamp_, end})));
    if (clocks_.now() >= next_stamp_) stamp();
    if (clocks_.now() >= end) return false;
    if (next == nullptr || wakes > clocks_.now()) continue;
    owner == stepped ? next->thread.run(shared_) : next->thread.run();
    glance();
    if (next->thread.halted()) {
      halted_ = next;
      return true;
    }
    next->wakes = clocks_.now() + next->thread.sleeps_for();
  }
}

void Host::stop_thread(HoldUp kind) {
  halted_->stopped = true;
  halted_->thread.hold_up(kind);
}

void Host::stop(Role role, HoldUp kind) {
  for (Task& task : process(role).tasks) {
    task.stopped = true;
    task.thread.hold_up(kind);
  }
}

void Host::go_on(Role role) {
  for (Task& task : process(role).tasks) task.stopped = false;
}

void Host::kill(Role role) { process(role).dead = true; }

void Host::expect_trouble() const {
  if (notes_->duty.standing.load().fine()) complain_("trouble ended");
}

void Host::warn_guests() {
  for (const host::Member& member : port_table_->members) member.region().host_status.raise_warning();
}

void Host::delete_notes() { notes_ = {room_for_notes_, &room_for_notes_->as<host::DaemonNotes>(kNotesSize)}; }

Host::Process& Host::begin(Role role) {
  Process& process = processes_.emplace_back(role, settings_, folder_ / "counter");
  host::Reference::News& news = process.reference.news();
  news.notes = notes_;
  news.timescale = timescale_;
  news.terms = transport::identity_of(fmt::format("{}/{}", timescale_, settings_.steering_limit_ppm));
  return process;
}

void Host::start_daemon(const Settings& settings) {
  if (daemon_ != nullptr) kill(Role::kDaemon);
  if (settings.reference != settings_.reference) ++timescale_;
  const bool raised = settings.steering_limit_ppm > settings_.steering_limit_ppm;
  settings_ = settings;
  Process& daemon = *(daemon_ = &begin(Role::kDaemon));
  daemon.tasks.emplace_back([this, &daemon, raised] {
    poll(daemon);
    if (raised) warn_guests();
    start_responders(daemon, port_table_);
    for (;; ++daemon.reference.news().polls) {
      Thread::sleep(kSamplePeriod);
      daemon.group->system_clock.tend();
      poll(daemon);
    }
  });
}

void Host::poll(Process& daemon) {
  const host::Reference& reference = daemon.reference;
  reference.news().notes->duty.terms = reference.news().terms.load();
  for (const host::Member& member : port_table_->members) {
    records::HostStatus& status = member.region().host_status;
    if (status.timescale != reference.timescale()) status.serve(reference.timescale(), reference.code());
  }
}

// Its main thread never ends the shift, as if it hung. That is the worst case.
void Host::start_standby(std::size_t guests) {
  if (standby_ != nullptr) kill(Role::kStandby);
  Process& standby = *(standby_ = &begin(Role::kStandby));
  const auto briefed = std::make_shared<host::PortTable>(*port_table_);
  briefed->members.resize(guests);
  standby.tasks.emplace_back([this, &standby, briefed] {
    for (start_responders(standby, briefed);; standby.group->system_clock.tend())
      Thread::sleep(kSamplePeriod);
  });
}

void Host::start_responders(Process& process, const std::shared_ptr<const host::PortTable>& port_table) {
  const host::Reference& reference = process.reference;
  // NOLINTNEXTLINE(modernize-make-unique): the members of this aggregate cannot be moved.
  process.group.reset(
      new host::ResponderGroup{process.options,
                               reference,
                               {process.options, reference, clocks_, std::make_shared<host::SourceAnswers>()},
                               {false, reference.now()}});
  process.group->note_list(*port_table);
  alarm_unless_evidenced(reference, *port_table);
  for (std::size_t number = 0; number < host::kResponders; ++number)
    process.responders.emplace_back(*process.group, number, 0, port_table, clocks_);
  for (host::Responder& responder : process.responders)
    process.tasks.emplace_back([&responder] { responder.run({}); }).wakes = clocks_.now();
}

}  // namespace cotime::stepped
