#include "daemon/admission/region_holders.h"

#include <sys/resource.h>

#include <algorithm>
#include <utility>

#include "common/platform/file_facts.h"
#include "common/platform/lease.h"
#include "protocol/regions/predecessors.h"

namespace cotime::host {
namespace {

// For all else that the daemon opens.
constexpr rlim_t kSpareDescriptors = 512;

rlimit limit_of_descriptors() {
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  return limit;
}

// Its agent had not seen the last handle leave the files of an earlier loss.
bool had_stragglers(const Member& member) {
  const auto report = member.region().report.read();
  return !report || report->all_followed == HostTime::max();
}

}  // namespace

void RegionHolders::make_room() {
  rlimit limit = limit_of_descriptors();
  limit.rlim_cur = limit.rlim_max;
  ::setrlimit(RLIMIT_NOFILE, &limit);
  const platform::Descriptor highest{
      ::fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC, std::min(limit.rlim_max, kMaxGuests + kSpareDescriptors) - 1)};
}

RegionHolders::RegionHolders(const std::filesystem::path& folder)
    : at_start_(folder), has_missed_a_loss_(regions::lists_a_lost_region(folder)) {}

bool RegionHolders::has_seen_all_of(const Member& member) const {
  return !has_missed_a_loss_ && !at_start_.has_lost_one_of(member.mapping->path());
}

bool RegionHolders::awaits_one_of(const Member& member) const {
  return std::ranges::any_of(lost_, [&](const Lost& lost) { return lost.member.name == member.name; });
}

void RegionHolders::admit(const Member& member, platform::Descriptor file, regions::AllowList& record) {
  // Its agent may have noted a loss that is over, or that of a region which went before it was served.
  if (has_seen_all_of(member) && !awaits_one_of(member)) record.withdraw_doubt(*member.mapping);
  // It is back, perhaps under another name.
  std::erase_if(lost_, [&](const Lost& lost) {
    const auto earlier = files_.find(lost.member.serial);
    if (!platform::is_same_file(platform::facts_of(*earlier->second), platform::facts_of(file))) return false;
    files_.erase(earlier);
    return true;
  });
  if (static_cast<rlim_t>(file.get()) + kSpareDescriptors < limit_of_descriptors().rlim_cur)
    files_[member.serial] = std::make_shared<const platform::Descriptor>(std::move(file));
}

std::shared_ptr<const platform::Descriptor> RegionHolders::descriptor_of(const Member& member) const {
  const auto file = files_.find(member.serial);
  return file == files_.end() ? nullptr : file->second;
}

void RegionHolders::restore(const Member& member) const {
  const auto file = descriptor_of(member);
  file ? member.mapping->restore(*file) : member.mapping->restore();
}

std::optional<bool> RegionHolders::is_held(const Member& member) const {
  const auto file = descriptor_of(member);
  return file ? platform::has_other_openers(*file) : std::nullopt;
}

std::optional<bool> RegionHolders::inquire(const Member& member, regions::AllowList& record) const {
  const std::optional<bool> held = is_held(member);
  if (held == false && !awaits_one_of(member) && !had_stragglers(member)) record.note_freed(*member.mapping);
  return held;
}

void RegionHolders::lose(const Member& member, regions::AllowList& record) {
  const bool had_notice = member.region().host_status.signal().voided();
  record.note_loss(*member.mapping, had_notice);
  has_missed_a_loss_ |= !files_.contains(member.serial);
  if (files_.contains(member.serial)) lost_.push_back({member, had_notice});
}

void RegionHolders::enter_losses(regions::AllowList& record) const {
  for (const Lost& lost : lost_) record.note_loss(*lost.member.mapping, lost.had_notice);
  if (has_missed_a_loss_) record.note_lost_record();
}

void RegionHolders::follow(regions::AllowList& record) {
  std::vector<Member> freed;
  for (auto lost = lost_.begin(); lost != lost_.end();) {
    const Member member = lost->member;
    // One that is only cut short may be opened at any moment.
    const bool is_named = platform::is_same_file(platform::facts_of(member.mapping->path()),
                                                 platform::facts_of(*files_.at(member.serial)));
    lost->is_visited = platform::has_visitor(*files_.at(member.serial));
    const std::optional<bool> held = is_named ? true : is_held(member);
    if (held == true) {
      ++lost;
      continue;
    }
    lost = lost_.erase(lost);
    files_.erase(member.serial);
    has_missed_a_loss_ |= !held.has_value();
    if (!held.has_value()) continue;
    record.end_loss(*member.mapping);
    if (!awaits_one_of(member)) freed.push_back(member);
  }
  const auto is_doubted = [this](const Member& member) {
    return !has_seen_all_of(member) && had_stragglers(member);
  };
  if (std::ranges::any_of(freed, is_doubted) &&
      regions::has_lost_a_region(freed.front().mapping->path().parent_path()))
    std::erase_if(freed, is_doubted);
  for (const Member& member : freed) record.clear_guest(*member.mapping);
}

std::map<std::string, bool> RegionHolders::stranded() const {
  std::map<std::string, bool> names;
  for (const Lost& lost : lost_) {
    if (!lost.had_notice) names.try_emplace(lost.member.name, true).first->second &= lost.is_visited;
  }
  return names;
}

}  // namespace cotime::host
