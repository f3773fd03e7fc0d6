#include "daemon/reference/timescale.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <fstream>
#include <sstream>

#include "common/base/errors.h"
#include "common/base/kernel_clocks.h"
#include "common/base/random.h"
#include "common/platform/file_facts.h"
#include "common/platform/held_folder.h"
#include "common/platform/machine.h"
#include "common/platform/procfs.h"
#include "protocol/regions/allow_list.h"
#include "protocol/regions/entries.h"
#include "protocol/transport/identity.h"
#include "storage/store/database.h"

namespace cotime::host {
namespace {

namespace fs = std::filesystem;
using platform::Access;

struct TimescaleFile {
  transport::Checksummed<TimescaleRecord> record;  // By CLOCK_BOOTTIME.
  Nanos steering;                                  // Of that clock, when the record was written.
};

constexpr const char* kFile = "timescale";
constexpr const char* kPlace = "last-place";

// A guest slews over a step of up to this much.
constexpr double kLongestStepNs = 1e9;
constexpr Nanos kRunOfSteps = std::chrono::seconds{1};
// How far the rates of two oscillators may differ.
constexpr double kWitnessPpm = 500;

// With its top bits all set, it would pass for a private epoch.
std::uint64_t drawn_id() { return random_word() >> 1U | 1U; }

// A time namespace shifts the kernel's clocks, and so is as good as another boot.
std::uint64_t boot_of(std::uint64_t host_id) {
  std::ostringstream offsets;
  offsets << std::ifstream{"/proc/self/timens_offsets"}.rdbuf();
  return transport::identity_of(fmt::format("{}/{}/{}", platform::boot_id(), host_id, offsets.str()));
}

// How far steering has moved CLOCK_BOOTTIME from this reference's witness.
Nanos steering_of_witness(const Reference& reference) {
  return reference.is_device() ? read_clock(CLOCK_MONOTONIC) - read_clock(CLOCK_MONOTONIC_RAW) : Nanos{};
}

TimescaleRecord shifted(TimescaleRecord record, Nanos by) {
  record.before += by;
  record.after += by;
  return record;
}

platform::Mapping map_in(const fs::path& folder, Access access, std::size_t size) {
  return {regions::open_entry(folder / kFile, access), folder / kFile, access, size};
}

std::optional<TimescaleRecord> read_from(const fs::path& folder, Nanos present_steering) try {
  // Release 0.6.0 ended the file after the record.
  const bool whole = platform::facts_of(folder / kFile).st_size == sizeof(TimescaleFile);
  const auto mapping =
      map_in(folder, Access::kRead, whole ? sizeof(TimescaleFile) : sizeof(TimescaleFile::record));
  const auto& file = mapping.as<TimescaleFile>();
  const auto record = file.record.read();
  return record ? std::optional{shifted(*record, whole ? -file.steering : -present_steering)} : std::nullopt;
} catch (const std::runtime_error&) {
  return std::nullopt;
}

void write_to(const platform::Mapping& mapping, const TimescaleRecord& record, Nanos steering) {
  auto& file = mapping.as<TimescaleFile>();
  file.steering = steering;
  file.record.write(shifted(record, steering));
}

// If the disk hangs, a new timescale begins, which is always safe. The guests have 3 s to be SYNCED.
std::optional<TimescaleRecord> read_from_disk(const fs::path& folder, Nanos present_steering) {
  auto reading = platform::run_detached([=] { return read_from(folder, present_steering); });
  return platform::is_ready(reading, std::chrono::seconds{1}) ? reading.get() : std::nullopt;
}

std::string name_of_place(const fs::path& regions) {
  return platform::name_of_container() + ' ' + platform::name_of_file_system(regions);
}

// Whether the last daemon had another container and another file system, so that its regions were not these.
bool is_in_a_new_place(const Options& options) {
  if (!platform::is_in_container()) return false;
  auto answer = platform::run_detached([file = options.state / kPlace, regions = options.regions] {
    std::string container;
    std::string system;
    return std::ifstream(file) >> container >> system && container != platform::name_of_container() &&
           system != platform::name_of_file_system(regions);
  });
  return platform::is_ready(answer, std::chrono::seconds{1}) && answer.get();
}

platform::Mapping create_in(const fs::path& folder) {
  regions::remove_entry(folder / kFile);
  regions::create_entry(folder / kFile, {}, sizeof(TimescaleFile), 0644);
  return map_in(folder, Access::kWrite, sizeof(TimescaleFile));
}

// A clock that cannot be set, and goes on through a suspend. CLOCK_BOOTTIME is steered with `tai`, by up to a
// tenth, so for a device that steering is taken out. `early` says to which side a delay in here may err.
Nanos read_witness(const Reference& reference, bool early) {
  if (!reference.is_device()) return read_clock(CLOCK_BOOTTIME);
  const Nanos before = read_clock(CLOCK_MONOTONIC);
  const Nanos sum = read_clock(CLOCK_BOOTTIME) + read_clock(CLOCK_MONOTONIC_RAW);
  return sum - (early ? read_clock(CLOCK_MONOTONIC) : before);
}

// How far the reference has advanced beyond what steering explains. It is negative for a step back.
double step_between(const TimescaleRecord& earlier, const TimescaleRecord& present,
                    double steering_limit_ppm) {
  const double advance = real(present.reference - earlier.reference);
  const double least = real(present.before - earlier.after);
  const double most = real(present.after - earlier.before);
  const double steering = most * (steering_limit_ppm + kWitnessPpm) * 1e-6;
  return std::min(advance - (least - steering), 0.0) + std::max(advance - (most + steering), 0.0);
}

// The kernel steers both clocks alike, so only a step can part them.
bool is_on_unstepped_tai(const TimescaleRecord& earlier) {
  const TimescaleRecord present{.before = read_clock(CLOCK_BOOTTIME),
                                .reference = HostTime{read_clock(CLOCK_TAI)},
                                .after = read_clock(CLOCK_BOOTTIME)};
  return earlier.choice == transport::identity_of("tai") && step_between(earlier, present, -kWitnessPpm) == 0;
}

}  // namespace

bool continues(const TimescaleRecord& earlier, const TimescaleRecord& present, double steering_limit_ppm) {
  if (earlier.boot != present.boot || earlier.choice != present.choice) return false;
  return std::abs(step_between(earlier, present, steering_limit_ppm)) <= kLongestStepNs;
}

bool Continuity::goes_on_at(const TimescaleRecord& present) {
  const TimescaleRecord last = std::exchange(last_, present);
  if (step_between(last, present, steering_limit_ppm_) < 0) steady_from_ = present.after + kRunOfSteps;
  const bool goes_on = continues(last, present, steering_limit_ppm_) &&
                       step_between(base_, present, steering_limit_ppm_) >= -kLongestStepNs;
  if (!goes_on || present.after >= steady_from_) base_ = present;
  return goes_on;
}

TimescaleKeeper::TimescaleKeeper(const Options& options, Reference& reference, std::uint64_t host_id)
    : options_(options),
      reference_(reference),
      record_(sampled({.boot = boot_of(host_id), .choice = transport::identity_of(options.reference)})),
      continuity_(record_, options.steering_limit_ppm) {
  // The disk's copy is written later, and so may be of a timescale that has ended.
  auto earlier = read_from(options.regions, steering_of_witness(reference));
  const bool recent = earlier.has_value();
  if (!earlier) earlier = read_from_disk(options.state, steering_of_witness(reference));
  if (!earlier || earlier->boot != record_.boot || (!recent && is_in_a_new_place(options))) {
    despite_lost_files([&] { regions::AllowList(options.regions).note_complete(); });
  } else {
    despite_lost_files([&] { regions::AllowList(options.regions).note_earlier_daemon(); });
  }
  const bool goes_on = earlier && continues(*earlier, record_, options.steering_limit_ppm);
  record_.id = goes_on ? earlier->id : drawn_id();
  if (earlier && !goes_on && is_on_unstepped_tai(*earlier)) left_unstepped_ = earlier->id;
  Reference::News& news = reference.news();
  news.notes = open_notes(options.regions, record_.boot);
  if (goes_on && reference.settable()) {
    const double most =
        real(record_.after - earlier->before) * (1 + (options.steering_limit_ppm + kWitnessPpm) * 1e-6);
    const double lost = recent ? most - real(record_.reference - earlier->reference) : kLongestStepNs;
    news.set_back = Nanos{std::llround(std::clamp(lost, 0.0, kLongestStepNs))};
    // A run of steps goes on across the restart, so a third daemon learns of it too.
    continuity_ = {*earlier, options.steering_limit_ppm};
    if (continuity_.goes_on_at(record_)) record_ = continuity_.base();
  }
  keep();
}

TimescaleRecord TimescaleKeeper::sampled(TimescaleRecord record) const {
  if (!reference_.settable()) return record;
  const Nanos before = read_witness(reference_, true);
  const HostTime reference = reference_.now();
  if (ns(reference) < 0) return record;
  record.before = before;
  record.reference = reference;
  record.after = read_witness(reference_, false);
  return record;
}

bool TimescaleKeeper::update() {
  const bool begins = !continuity_.goes_on_at(sampled(continuity_.last()));
  const std::uint64_t id = begins ? drawn_id() : record_.id;
  record_ = continuity_.base();
  record_.id = id;
  keep();
  return begins;
}

void TimescaleKeeper::keep() {
  const Nanos steering = steering_of_witness(reference_);
  try {
    if (!in_folder_ || in_folder_->replaced()) in_folder_ = create_in(options_.regions);
    write_to(*in_folder_, record_, steering);
  } catch (const std::runtime_error&) {
    in_folder_.reset();  // The folder is gone or full, which the admission of guests reports.
  }
  // It is written again before its sample could hide a step of a second, or feign one.
  const Nanos offset = record_.reference.time_since_epoch() - record_.before;
  const auto renewal = static_cast<std::uint64_t>(offset / std::chrono::milliseconds{250} +
                                                  (record_.before / std::chrono::minutes{10} << 40));
  // It needs no flush, since it is of no use after a reboot.
  on_disk_.keep(record_.id + renewal,
                [folder = options_.state, regions = options_.regions, record = record_, steering] {
                  store::create_durable_folder(folder);
                  if (platform::is_in_container())
                    platform::write_in_held_folder(folder / kPlace, name_of_place(regions));
                  write_to(create_in(folder), record, steering);
                });
}

}  // namespace cotime::host
