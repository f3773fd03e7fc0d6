#include "clock/publish/page_owner.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <iterator>

#include "clock/page/writer.h"
#include "clock/publish/read_only.h"
#include "common/base/errors.h"
#include "common/base/random.h"
#include "common/base/shortfalls.h"
#include "common/platform/counter_file.h"
#include "common/platform/held_folder.h"
#include "common/platform/owner_lock.h"
#include "common/platform/procfs.h"
#include "common/platform/scheduling.h"
#include "protocol/regions/allow_list.h"
#include "protocol/regions/ownership.h"
#include "protocol/transport/identity.h"
#include "protocol/transport/unplug_guard.h"

namespace cotime::clock {
namespace {

namespace fs = std::filesystem;
using platform::Access;
using platform::Descriptor;
using platform::facts_of;
using platform::file_number;
using platform::HeldFolder;
using platform::is_same_file;

constexpr const char* kDraftSuffix = ".next";
constexpr const char* kDraftCeilingSuffix = ".ceiling.next";
constexpr const char* kTokenSuffix = ".consent";

// The same file as beside() names, by one system call in place of a dozen.
fs::path next_to(fs::path page, const char* suffix) {
  return fs::is_symlink(page) ? beside(page, suffix) : page += suffix;
}

// Not the page itself, on which any application could hold a read lock and so keep an agent from starting.
Descriptor lock_page(const fs::path& page) {
  platform::create_folders(page.parent_path());
  const HeldFolder folder{page.parent_path()};
  const auto lock = beside(page, ".lock");
  platform::create_whole(folder.entry(lock), {}, 0, 0600);
  return platform::lock_as_owner(Descriptor::open(folder.entry(lock), O_RDWR | O_NOFOLLOW | O_NONBLOCK), lock,
                                 "agent");
}

// What a cut leaves of a page that is then lengthened again.
bool holds_only_zeros(const fs::path& path) {
  std::ifstream file(path, std::ios::binary);
  return fs::file_size(path) <= sizeof(Page) &&
         std::all_of(std::istreambuf_iterator<char>(file), {}, [](char each) { return each == 0; });
}

std::uint64_t name_of_boot(const BootId& kernels, const fs::path& page, const fs::path& counter) {
  if (kernels == BootId{}) throw_errno("cannot read the boot id");
  std::string boot = std::string(kernels.data()) + page.string();
  if (!counter.empty())
    boot += std::to_string(platform::map_counter_file(counter).as<platform::CounterHeader>().boots);
  return transport::identity_of(boot);
}

// The way to any file that the agent believes. Empty for a stranger's.
fs::path own_file(HeldFolder& folder, const fs::path& file) {
  return platform::is_a_strangers(folder.entry(file)) ? fs::path{} : folder.plain_file(file);
}

struct statx entry_at(const fs::path& path) {
  struct statx facts{};
  ::statx(AT_FDCWD, path.c_str(), AT_SYMLINK_NOFOLLOW, STATX_TYPE, &facts);
  return facts;
}

bool is_mount(const fs::path& path) { return (entry_at(path).stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0; }

// No rename can put a file in the place of a folder or a mount.
void require_replaceable(const fs::path& path) {
  const bool mounted = is_mount(path);
  if (mounted || S_ISDIR(entry_at(path).stx_mode))
    throw std::system_error(mounted ? EBUSY : EISDIR, std::generic_category(),
                            "cannot replace " + path.string());
}

// A file that is only deleted is still sound for those who have it.
bool has_another_source(const Sources& sources, const PageHeader& header) {
  const auto named = [](const fs::path& path) {
    return path.empty() ? decltype(facts_of(path)){} : facts_of(path);
  };
  const struct stat counter = named(sources.counter);
  const struct stat vmclock = named(sources.vmclock);
  return (counter.st_nlink != 0 && !is_counter_of(header, counter)) ||
         (vmclock.st_nlink != 0 && file_number(vmclock) != header.vmclock_file);
}

// A VM's region is marked when it is made. If that was before its TSC started, it has missed no claim.
bool is_unclaimed_since_boot(const Files& files) {
  const View view = view_of(files.notes.shared, {{0}});
  return files.claim().page == 0 && view.marked.timescale != 0 &&
         view.marked.timescale == view.host.timescale &&
         view.host.time - view.counter.time_since_epoch() > view.marked.time;
}

// Closed if it cannot be.
Descriptor open_in(HeldFolder& folder, const fs::path& file) {
  return Descriptor{::open(own_file(folder, file).c_str(), O_RDWR | O_NONBLOCK | O_CLOEXEC)};
}

// A container may get another boot id at each start, so a clock in memory keeps the one that it began with.
BootId boot_at(const fs::path& page, const fs::path& counter) {
  HeldFolder folder{page.parent_path()};
  const Descriptor first = open_in(folder, page);
  if (PageHeader header; is_in_memory(first) &&
                         ::read(first.get(), &header, sizeof header) == sizeof header &&
                         header.magic == PageHeader::kMagic && header.inode == facts_of(first).st_ino)
    return header.boot;
  const Descriptor file = open_in(folder, next_to(page, kCeilingSuffix));
  const auto ceiling = std::make_unique<CeilingFile>();
  if (!is_in_memory(file) || ::read(file.get(), ceiling.get(), sizeof(CeilingFile)) <= 0) return this_boot();
  const auto note = CeilingArea::of(*ceiling).note.read();
  const bool agrees = note && note->ceiling_file == facts_of(file).st_ino && ceiling->boot != BootId{} &&
                      note->boot == name_of_boot(ceiling->boot, page, counter);
  return agrees ? ceiling->boot : this_boot();
}

// A file's *tail* is room past its end. Any cut takes it away, and no copy brings it back. A disk may count
// blocks in other ways.
bool has_tail(const struct stat& facts) { return facts.st_blocks * 512 > facts.st_size; }

bool give_tail(const Descriptor& file) {
  return is_in_memory(file) && ::fallocate(file.get(), FALLOC_FL_KEEP_SIZE, facts_of(file).st_size, 1) == 0 &&
         has_tail(facts_of(file));
}

// The bits of Page::has_tails.
constexpr std::uint64_t kOwnTails = 1;
constexpr std::uint64_t kRegionsTail = 2;

bool was_cut(const Page& page, const struct stat& page_file, const struct stat& ceiling_file) {
  return (page.has_tails & kOwnTails) != 0 && !(has_tail(page_file) && has_tail(ceiling_file));
}

// Gives a tail to a region in memory, and notes that in the page. A region has holes, so its blocks do not
// show whether it has one already, but their growth does. True if the page knew of a tail that had gone.
bool renew_regions_tail(Page& page, const Descriptor& lent, const fs::path& path) {
  const struct stat before = facts_of(lent);
  if (!S_ISREG(before.st_mode) || !is_in_memory(lent)) return false;
  const Descriptor file{::open(path.c_str(), O_RDWR | O_NONBLOCK | O_CLOEXEC)};
  if (!is_same_file(facts_of(file), before)) return false;
  const bool had_tail = (page.has_tails & kRegionsTail) != 0;
  if (::fallocate(file.get(), FALLOC_FL_KEEP_SIZE, before.st_size, 1) != 0)
    return had_tail && errno == ENOSPC;
  page.has_tails |= kRegionsTail;
  return had_tail && facts_of(file).st_blocks > before.st_blocks;
}

std::uint64_t number_of(const Descriptor& file) { return file.get() < 0 ? 0 : file_number(facts_of(file)); }

// A plain store, since the region may be uncached.
void keep(std::atomic<std::uint64_t>& word, std::uint64_t value) {
  if (word.load() != value) word.store(value, std::memory_order_release);
}

void check(int failure, const fs::path& path) {
  if (failure != 0) throw std::system_error(failure, std::generic_category(), "cannot map " + path.string());
}

}  // namespace

bool has_rebooted_since(const records::Claim& claim, const fs::path& counter) {
  return claim.bare_boot != 0 && claim.bare_boot != name_of_boot(this_boot(), {}, counter) &&
         claim.container == transport::identity_of(platform::name_of_container());
}

PageOwner::PageOwner(const fs::path& page, Sources sources)
    : path_(fs::absolute(page)),
      sources_(std::move(sources)),
      lock_(lock_page(path_)),
      header_{.boot = boot_at(path_, sources_.counter),
              .counter_file = file_number(facts_of(sources_.counter)),
              .counter = text_of(sources_.counter)},
      boot_(name_of_boot(header_.boot, path_, sources_.counter)),
      bare_boot_(name_of_boot(header_.boot, {}, sources_.counter)),
      former_boot_(boot_),
      container_(transport::identity_of(platform::name_of_container())),
      boots_(sources_.state, sources_.name) {
  if (!sources_.vmclock.empty()) {
    const platform::Mapping vmclock(sources_.vmclock, Access::kRead, sizeof(records::VmclockPage));
    if (vmclock.as<records::VmclockPage>().magic != records::VmclockPage::kMagic)
      throw BadInput(sources_.vmclock.string() + " is not a vmclock page");
  }
}

// Throws unless the path is free, or holds a page of ours or what is left of one.
void PageOwner::check_place() const {
  if (!fs::exists(path_) || is_same_file(facts_of(path_), named_)) return;
  std::array<std::uint64_t, 2> start{};  // The magic and the version.
  HeldFolder folder{path_.parent_path()};
  const fs::path page = folder.plain_file(path_);
  if (!fs::is_regular_file(page) ||
      ::read(Descriptor::open(page, O_RDONLY).get(), &start, sizeof start) < 0 ||
      (start[0] != PageHeader::kMagic && !holds_only_zeros(page)))
    throw BadInput(path_.string() + " exists and is not a clock page");
  // Its applications could not be told.
  if (start[1] != 0 && start[1] != PageHeader::kVersion) {
    throw BadInput(path_.string() + " has layout version " + std::to_string(start[1]) +
                   "; go back to the release that made it, or stop the applications and delete it");
  }
}

PageOwner::Found PageOwner::find() {
  check_place();
  Found found;
  HeldFolder folder{path_.parent_path()};
  const int failure = Files::map(own_file(folder, path_).c_str(), Access::kWrite, nullptr, found.files);
  // A page that is cut short while it is being mapped gives ENOSPC. A full file system fails the draft too.
  if (failure != ENOENT && failure != ESTALE && failure != EINVAL && failure != ENOSPC && failure != EPROTO)
    check(failure, path_);
  const bool rebooted = failure == ESTALE && !found.files;
  if (failure != 0 || found.files->notes.header.counter_file != header_.counter_file)
    return {.is_trace = failure != ENOENT && failure != EPROTO && !rebooted};

  open_markers();
  Files& files = *found.files;
  const PageHeader& header = files.notes.header;
  header_.tick_scale = header.tick_scale;
  give_trails(files);
  const fs::path ceiling = folder.plain_file(next_to(path_, kCeilingSuffix));
  found.has_ceiling = facts_of(ceiling).st_size == sizeof(CeilingFile) &&
                      files.attach_ceiling(ceiling.c_str(), Access::kWrite) == 0;
  const struct stat region = facts_of(opened_[kRegion]);
  found.has_region = (S_ISCHR(region.st_mode) || header.region_device == region.st_dev) &&
                     header.vmclock_file == number_of(opened_[kVmclock]) && attach_markers(files) == 0 &&
                     (files.claim().page == header.claim || files.claim().page == 0) &&
                     files.claim().put_back != header.claim;
  if (found.has_region && renew_regions_tail(files.page, opened_[kRegion], sources_.region)) {
    files.claim().page = records::Claim::kCutShort;
    found.has_region = false;
  }
  took_over_ = !found.has_region;
  return found;
}

void PageOwner::resume(Files& files) {
  files.ceiling_file.boot = header_.boot;
  open_ceiling(HeldFolder{path_.parent_path()}.plain_file(next_to(path_, kCeilingSuffix)));
  note_named(files);
  take_descriptors();
  lend();
}

std::optional<Reach> PageOwner::end_named(EpochNote& note) {
  HeldFolder folder{path_.parent_path()};
  const fs::path path = next_to(path_, kCeilingSuffix);
  Descriptor file = open_in(folder, path);
  if (file.get() < 0 || facts_of(file).st_size != sizeof(CeilingFile)) return std::nullopt;
  const platform::Mapping mapping(file, path, Access::kWrite, sizeof(CeilingFile));
  auto& named = mapping.as<CeilingFile>();
  const auto found = CeilingArea::of(named).note.read();
  if (!found || !is_of_this_boot(found->boot)) return std::nullopt;
  const auto time = end_ceiling(named.word);
  const Cover word{named.word};
  if (!word.names(found->generation) && !word.names(found->generation + 1)) return std::nullopt;
  if (!time || found->epoch == 0) return std::nullopt;
  note = *found;
  lent_[kCeiling] = std::move(file);
  return Reach{.time = *time,
               .epoch = note.epoch,
               .timescale = note.timescale,
               .saved_state = CeilingArea::of(named).saved_state_for(note)};
}

std::uint64_t PageOwner::token() const {
  const fs::path file = next_to(path_, kTokenSuffix);
  return platform::is_a_strangers(file) ? 0 : platform::imprint_of(facts_of(file));
}

std::uint64_t PageOwner::keep_token(bool wanted) const try {
  const HeldFolder folder{path_.parent_path()};
  const fs::path file = folder.entry(next_to(path_, kTokenSuffix));
  if (!wanted || platform::is_a_strangers(file)) ::unlink(file.c_str());
  if (!wanted) return 0;
  const Descriptor made{::open(file.c_str(), O_CREAT | O_EXCL | O_CLOEXEC, 0600)};
  return token();
} catch (const std::runtime_error&) {
  return 0;  // The folder is gone, and mend() will make it again.
}

std::optional<bool> PageOwner::recalls_a_time(const Files& files) {
  if (is_of_this_boot(files.claim().boot)) return true;
  if (!std::exchange(has_asked_disk_, true)) boots_.ask(boot_);
  if (const std::optional<bool> listed = boots_.answer()) return listed;
  const bool missed_no_claim = sources_.in_vm
                                   ? is_unclaimed_since_boot(files)
                                   : files.claim().first_of_its_name == files.notes.header.region_file;
  return missed_no_claim ? std::optional{false} : std::nullopt;
}

// After a quick relaunch, the daemon needs a moment to find it free.
bool PageOwner::may_have_an_earlier_region() const {
  constexpr Nanos kLongestPause = std::chrono::milliseconds{256};
  if (sources_.in_vm) return false;
  const fs::path folder = sources_.region.parent_path();
  for (Nanos pause = std::chrono::milliseconds{1};
       regions::ListedFiles{folder}.has_lost_one_of(sources_.region); pause *= 2) {
    if (pause > kLongestPause || !regions::daemon_of(folder)) return true;
    platform::sleep_for(pause);
  }
  return false;
}

bool PageOwner::is_in_a_new_container(const Files& files) const {
  const std::uint64_t last = files.claim().container;
  return sources_.region_was_free && last != 0 && last != container_ && !may_have_an_earlier_region();
}

bool PageOwner::had_applications(const Files& files) const {
  return sources_.follows_an_agent ||
         (is_of_this_boot(files.claim().boot) && (sources_.in_vm || files.claim().container == container_));
}

// Those that the first page names, if they still exist. They then stay, since other threads use them.
void PageOwner::give_trails(Files& files) {
  if (!trails_) {
    trails_.emplace(files.page.trails.read().value_or(Roster::Name{}), Access::kWrite);
    if (trails_->name().key == 0) trails_ = Trails::make();
  }
  files.page.trails.write(trails_->name());
  files.notes.shared.trails = &*trails_;
}

void PageOwner::open_markers() {
  opened_[kVmclock] = sources_.vmclock.empty() ? Descriptor{} : open_for_lending(sources_.vmclock);
  opened_[kRegion] = open_for_lending(sources_.region);
}

int PageOwner::attach_markers(Files& files) {
  const PathText vmclock = text_of(sources_.vmclock);
  const PathText region = text_of(sources_.region);
  if (const int failure = files.attach_markers(vmclock.data(), region.data())) return failure;
  files.page.vmclock.set(vmclock);
  files.page.region.set(region);
  if (const records::Claim& claim = files.claim(); named_.st_ino == 0 && claim.bare_boot == bare_boot_ &&
                                                   claim.boot != 0 &&
                                                   (sources_.in_vm || claim.container == container_))
    former_boot_ = claim.boot;
  return 0;
}

void PageOwner::open_ceiling(const fs::path& path) {
  opened_[kCeiling] = Descriptor::open(path, O_RDWR | O_NONBLOCK);
  note_shortfall(Shortfall::kMembers, sources_.members.admit_to(opened_[kCeiling]));
}

MappedFiles PageOwner::draft() {
  check_place();
  // The old files are ended before the new ones get their names.
  require_replaceable(path_);
  require_replaceable(next_to(path_, kCeilingSuffix));
  open_markers();
  HeldFolder folder{path_.parent_path()};
  const fs::path page = fs::path{path_} += kDraftSuffix;
  const fs::path ceiling = next_to(path_, kDraftCeilingSuffix);
  fs::remove(folder.entry(page));
  fs::remove(folder.entry(ceiling));
  platform::create_whole(folder.entry(ceiling), {}, sizeof(CeilingFile), 0644);
  open_ceiling(folder.plain_file(ceiling));

  if (sources_.counter.empty() && header_.tick_scale == 0)
    header_.tick_scale = platform::nominal_tick_scale();
  const struct stat region = facts_of(opened_[kRegion]);
  header_.claim = random_word() | 1U;
  header_.ceiling_file = number_of(opened_[kCeiling]);
  const struct stat counter = facts_of(sources_.counter);
  header_.counter_file = file_number(counter);
  header_.counter_device = counter.st_dev;
  header_.vmclock_file = number_of(opened_[kVmclock]);
  header_.region_file = file_number(region);
  header_.region_device = region.st_dev;
  platform::create_whole(folder.entry(page), {reinterpret_cast<const char*>(&header_), sizeof header_},
                         sizeof(Page), 0644, [&](ino_t inode) { header_.inode = inode; });
  const bool has_tails = give_tail(opened_[kCeiling]) && give_tail(open_in(folder, page));
  MappedFiles files;
  check(Files::map(folder.plain_file(page).c_str(), Access::kWrite, nullptr, files), page);
  check(files->attach_ceiling(folder.plain_file(ceiling).c_str(), Access::kWrite), ceiling);
  files->ceiling_file.boot = header_.boot;
  give_trails(*files);
  files->page.has_tails = has_tails ? kOwnTails : 0;
  renew_regions_tail(files->page, opened_[kRegion], sources_.region);
  check(attach_markers(*files), sources_.region);
  return files;
}

// The ceiling goes first. It is already as high as the last, so a death in between loses nothing.
void PageOwner::install(const Files& files) {
  check_place();
  claim(files, false);
  take_descriptors();
  if (!lender_) lend();
  const HeldFolder folder{path_.parent_path()};
  const auto ceiling = folder.entry(next_to(path_, kCeilingSuffix));
  if (!is_same_file(facts_of(ceiling), files.notes.ceiling_file))
    fs::rename(folder.entry(next_to(path_, kDraftCeilingSuffix)), ceiling);
  fs::rename(folder.entry(fs::path{path_} += kDraftSuffix), folder.entry(path_));
  note_named(files);
}

void PageOwner::note_named(const Files& files) {
  named_ = files.notes.page_file;
  page_ = Descriptor{::open(path_.c_str(), O_PATH | O_NOFOLLOW | O_CLOEXEC)};
}

// Files under a mount stay in force, so new handles need another way to them.
void PageOwner::name_covered_files() {
  const bool covered = is_mount(path_) || is_mount(next_to(path_, kCeilingSuffix));
  if (!std::exchange(may_be_covered_, covered) && !covered) return;
  // In a lesser user's folder, root would no longer trust a file that has two names.
  if (HeldFolder{path_.parent_path()}.exposed()) return;
  const auto link = [&](const Descriptor& file, const std::string& name) {
    if (!covered) return ::unlink(name.c_str());
    return ::linkat(AT_FDCWD, platform::path_of(file).c_str(), AT_FDCWD, name.c_str(), AT_SYMLINK_FOLLOW);
  };
  const std::string second = path_.string() + kCoveredSuffix;
  link(lent_[kCeiling], second + kCeilingSuffix);
  link(page_, second);
}

bool PageOwner::installed(const Files& files) const { return is_same_file(named_, files.notes.page_file); }

// The numbers stay, since the lender's thread uses them.
void PageOwner::take_descriptors() {
  for (std::size_t i = 0; i < lent_.size(); ++i) {
    if (lent_[i].get() < 0) std::swap(lent_[i], opened_[i]);
    if (opened_[i].get() >= 0) ::dup3(opened_[i].get(), lent_[i].get(), O_CLOEXEC);
  }
  opened_ = {};
}

bool PageOwner::moves_to(const Files& files, const fs::path& region) {
  const struct stat named = facts_of(region);
  if (named.st_nlink == 0) return false;
  sources_.region = fs::absolute(region);
  if (is_same_file(named, files.notes.region_file)) return false;
  took_over_ = true;
  return true;
}

bool PageOwner::was_lost(const Files& files) {
  return files.ceiling_file.found_lost == 1 ||
         was_cut(files.page, files.notes.page_file, files.notes.ceiling_file);
}

bool PageOwner::has(const Files& files) const {
  const bool drafted = !installed(files);
  const struct stat page = facts_of(drafted ? fs::path{path_} += kDraftSuffix : path_);
  const struct stat ceiling = facts_of(next_to(path_, drafted ? kDraftCeilingSuffix : kCeilingSuffix));
  return is_same_file(page, files.notes.page_file) && page.st_size == sizeof(Page) &&
         files.page.header == files.notes.header && is_same_file(ceiling, files.notes.ceiling_file) &&
         ceiling.st_size == sizeof(CeilingFile) && Cover{files.ceiling_file.word}.present() &&
         !was_cut(files.page, page, ceiling) && !has_another_source(sources_, files.notes.header);
}

void PageOwner::claim(const Files& files, bool is_set) {
  const transport::UnplugGuard guard;
  records::Claim& claim = files.claim();
  keep(claim.page, files.notes.header.claim);
  if (took_over_) keep(claim.took_over, files.notes.header.region_file);
  if (!is_set) return;
  name_boot(files);
  boots_.keep(boot_);
}

void PageOwner::name_boot(const Files& files) const {
  const transport::UnplugGuard guard;
  records::Claim& claim = files.claim();
  keep(claim.container, container_);
  keep(claim.boot, boot_);
  keep(claim.bare_boot, bare_boot_);  // Last, or it would vouch for an earlier boot's name.
}

bool PageOwner::mend() {
  const bool unlocked = !is_same_file(facts_of(lock_), facts_of(next_to(path_, ".lock")));
  if (unlocked) lock_ = lock_page(path_);
  const bool unreachable = lender_ && lender_->lost();
  if (named_.st_ino != 0 && (unreachable || !lender_)) lend();
  name_covered_files();
  return unlocked || unreachable;
}

// The clock is worth keeping for the applications that can open the files themselves.
void PageOwner::lend() try {
  lender_.reset();
  const bool exposed = HeldFolder{path_.parent_path()}.exposed();
  lender_ =
      std::make_unique<Lender>(lent_, sources_.members, trails_.value(),
                               exposed ? fs::path{path_} += kLenderSuffix : beside(path_, kLenderSuffix));
  note_shortfall(Shortfall::kReadersSocket, 0);
} catch (const std::system_error& error) {
  note_shortfall(Shortfall::kReadersSocket, error.code().value());
}

}  // namespace cotime::clock
