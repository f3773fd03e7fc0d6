#include "clock/publish/survivors.h"

#include <algorithm>
#include <fstream>
#include <memory>
#include <set>
#include <sstream>

#include "common/platform/file_facts.h"
#include "common/platform/procfs.h"
#include "common/platform/scheduling.h"
#include "protocol/regions/allow_list.h"
#include "protocol/regions/predecessors.h"
#include "protocol/transport/identity.h"

namespace cotime::clock {
namespace {

namespace fs = std::filesystem;

// Memory that never had a name is listed as deleted too.
bool is_of_a_deleted_file(const std::string& mapping) {
  return mapping.ends_with(" (deleted)") &&
         std::ranges::none_of(std::array{" /dev/zero ", " /memfd:", " /SYSV", " /[aio]"},
                              [&](const char* name) { return mapping.find(name) != std::string::npos; });
}

// Of the processes, for one that maps an earlier page of this guest's. It owns all that it uses.
struct Search {
  fs::path page;
  fs::path region;

  // A page that has been destroyed may be anybody's.
  [[nodiscard]] bool may_be_an_old_page(const fs::path& file, bool is_deleted) const {
    const struct stat facts = platform::cached_facts_of(file);
    if (facts.st_ino == 0) return true;
    if (!S_ISREG(facts.st_mode) || std::cmp_greater(facts.st_size, sizeof(Page)) ||
        platform::is_same_file(facts, platform::facts_of(page)))
      return false;
    const auto copy = std::make_unique<Page>();
    std::ifstream(file, std::ios::binary).read(reinterpret_cast<char*>(copy.get()), sizeof(Page));
    const std::string_view named{copy->region.c_str(), sizeof(PathText)};
    return facts.st_size != sizeof(Page) ||
           (copy->intact() ? named.starts_with(region.native() + '\0') : is_deleted);
  }

  // Its holder may know the folder by another path.
  [[nodiscard]] bool is_suspect(pid_t process) const {
    std::ifstream maps{platform::proc_folder(process) / "maps"};
    if (!maps) return platform::is_closed_to_us(process);
    if (maps.peek() == EOF)
      maps = std::ifstream{platform::proc_folder(platform::live_thread_of(process)) / "maps"};
    for (std::string line; std::getline(maps, line);) {
      if (line.ends_with(page.native() + " (deleted)")) return true;
      std::string range;
      std::string rights;
      std::uint64_t offset = 0;
      std::istringstream{line} >> range >> rights >> std::hex >> offset;
      if (!rights.ends_with('s') || offset != 0) continue;
      const auto size =
          std::stoul(range.substr(range.find('-') + 1), nullptr, 16) - std::stoul(range, nullptr, 16);
      if (size == sizeof(Page) && may_be_an_old_page(platform::proc_folder(process) / "map_files" / range,
                                                     is_of_a_deleted_file(line)))
        return true;
    }
    return false;
  }

  // 0 if there is none. `first` is the likeliest.
  [[nodiscard]] pid_t run(pid_t first) const {
    if (first != 0 && is_suspect(first)) return first;
    // A look takes about this long, so all the guests of a host together take about one core.
    constexpr Nanos kOneLook = std::chrono::microseconds{200};
    const Nanos rest = kOneLook * std::ssize(platform::entries_of(region.parent_path()));
    std::set<pid_t> seen{platform::program_id()};
    // A holder may fork and exit before its turn. But on a busy machine no pass is the last.
    constexpr int kPasses = 3;
    constexpr int kLooksToAListing = 30;
    for (int pass = 0; pass < kPasses; ++pass) {
      platform::sleep_for(kLooksToAListing * rest);
      for (const pid_t process : platform::all_processes()) {
        if (!seen.insert(process).second) continue;
        if (is_suspect(process)) return process;
        platform::sleep_for(rest);
      }
    }
    return 0;
  }
};

}  // namespace

Survivors::Survivors(fs::path page, std::uint64_t boot, const Sources& sources)
    : page_(std::move(page)),
      sources_(sources),
      can_search_(platform::sees_every_user_of(page_.parent_path())),
      place_(boot) {
  if (!platform::is_in_container()) return;
  places_.emplace(sources.state, sources.name, "last-place");
  place_ += transport::identity_of(platform::name_of_file_system(page_.parent_path()));
}

bool Survivors::are_possible(const Files& next, bool was_here, bool was_set) {
  will_ask_record_ = false;
  // This is each guest's first start, so in a crowd it must not walk the folder of regions.
  if (!was_here && !was_set) {
    will_ask_record_ = !sources_.in_vm && regions::lists_as_lost(sources_.region);
    return will_ask_record_;
  }
  // Every handle has a region too, and the daemon notes when the last has left a lost one.
  if (!sources_.in_vm) {
    const regions::ListedFiles listed{sources_.region.parent_path()};
    // Only an agent notes the loss of the region that it makes anew.
    const bool is_new =
        next.claim().page == 0 &&
        (reinterpret_cast<const transport::RegionHeader*>(next.notes.region)->made_by_agent != 0 ||
         !regions::has_lost_a_region(sources_.region.parent_path()));
    const bool is_clear = is_new || sources_.region_was_free;
    if (is_clear && listed.has_lost_none_of(sources_.region)) return false;
    will_ask_record_ = is_clear && !was_here && was_set;
    if (listed.has_lost_one_of(sources_.region) && can_search_) return true;
  }
  if (was_here || !was_set || !places_) return was_here || was_set;
  places_->ask(place_);
  const bool is_same_place = places_->answer().value_or(false);
  will_ask_record_ &= is_same_place;
  return is_same_place;
}

void Survivors::start_over() {
  search_ = {};
  asks_record_ = std::exchange(will_ask_record_, false);
}

void Survivors::keep_note() {
  if (places_) places_->keep(place_);
}

bool Survivors::are_gone() {
  if (asks_record_ && regions::ListedFiles{sources_.region.parent_path()}.has_lost_none_of(sources_.region))
    return true;
  if (!can_search_) return false;
  if (platform::is_ready(search_)) {
    suspect_ = search_.get();
    if (suspect_ == 0) return true;
  }
  if (!search_.valid()) {
    search_ = platform::run_detached(
        [search = Search{page_, sources_.region}, first = suspect_] { return search.run(first); });
  }
  return false;
}

}  // namespace cotime::clock
