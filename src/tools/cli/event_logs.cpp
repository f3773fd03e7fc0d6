#include "tools/cli/event_logs.h"

#include <fmt/format.h>

#include <chrono>
#include <utility>

#include "common/base/default_paths.h"
#include "common/base/errors.h"
#include "common/control/control.h"
#include "common/platform/detached.h"
#include "hypervisor/launch_record.h"
#include "monitor/orphan_note.h"
#include "storage/events/files.h"

namespace cotime::cli {
namespace {

namespace fs = std::filesystem;

// Runs work that reads a state disk, and gives up on a disk that hangs. The work must own all that it uses.
template <class Work>
auto from_disk(Work work) {
  constexpr int kPatienceSeconds = 10;
  auto result = platform::run_detached(std::move(work));
  if (!result.valid()) throw std::runtime_error("cannot start a thread");
  // Long logs may take any time, as long as the work goes on.
  constexpr Nanos kLeastWork = std::chrono::milliseconds{1};
  const auto worked = [] {
    return read_clock(CLOCK_PROCESS_CPUTIME_ID) - read_clock(CLOCK_THREAD_CPUTIME_ID);
  };
  Nanos before = worked();
  for (int idle = 0; result.wait_for(std::chrono::seconds{1}) != std::future_status::ready;) {
    idle = worked() - before < kLeastWork ? idle + 1 : 0;
    if (idle == 0) before = worked();
    if (idle == kPatienceSeconds)
      throw std::runtime_error(fmt::format("the disk that has the logs has not answered for {} s", idle));
  }
  return result.get();
}

bool is_folder(const fs::path& path) {
  return from_disk([path] { return fs::is_directory(path); });
}

bool has_log(const fs::path& state) {
  return from_disk([state] {
    return fs::exists(state / "events.jsonl") || fs::exists(state / "events.1.jsonl") ||
           !events::recorded_guests(state).empty();
  });
}

fs::path agents_state(const fs::path& clock) {
  try {
    return control::call(clock, {{"command", "state-folder"}}).get<std::string>();
  } catch (const control::Unreachable& error) {
    if (clock == kDefaultClockPage && has_log(kDefaultGuestState)) return kDefaultGuestState;
    throw std::runtime_error(std::string(error.what()) + "; name its state folder with --state");
  }
}

// Guests that are processes may share a state folder. An agent that cannot give its name gets the whole log.
std::optional<std::string> name_of_agent(const fs::path& clock) try {
  return control::call(clock, {{"command", "name"}}).get<std::string>();
} catch (const std::runtime_error&) {
  return std::nullopt;
}

}  // namespace

Logs::Logs(const Command& command, const Subject& subject, const fs::path& state) {
  if (!state.empty() && !is_folder(state)) throw BadInput(state.string() + " is not a folder");
  is_host = state.empty() ? subject.is_host(command) : is_folder(events::logs_folder(state));
  if (is_host) {
    if (state.empty() || command.given("--regions")) regions = subject.regions();
    folder = events::logs_folder(state.empty() ? regions : state);
    // The daemon's link to its logs goes with the regions, at a reboot.
    if (state.empty() && !command.given("--regions") && !is_folder(folder))
      folder = events::logs_folder(kDefaultHostState);
  } else if (state.empty()) {
    folder = agents_state(subject.clock());
    agents_name = name_of_agent(subject.clock());
  } else if (has_log(state)) {
    folder = state;
  } else {
    throw std::runtime_error(state.string() +
                             " has no event log, or none yet; name the daemon's or the agent's state folder");
  }
}

events::History Logs::read(const std::string& guest, events::Question question) const {
  if (!is_host && !guest.empty())
    throw BadInput("a guest is named only on a host; give --regions, or the daemon's --state");
  question.has_orphans =
      !regions.empty() && (monitor::has_orphans(regions) || !vm::launched_without_region(regions).empty());
  return from_disk([*this, guest, question] {
    return is_host ? host_history(folder, regions, guest, question)
                   : guest_history(folder, agents_name, question);
  });
}

events::History Logs::read_utc(const events::Question& question) const {
  return from_disk([*this, question] { return utc_history(folder, question); });
}

void Logs::require_found() const {
  if (is_host && !is_folder(folder))
    throw std::runtime_error("the daemon's logs are not at " + folder.string() +
                             ", so dropouts may be missing; name its state folder with --state");
}

}  // namespace cotime::cli
