#include "publish/page_owner.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <iterator>

#include "base/errors.h"
#include "base/random.h"
#include "base/shortfalls.h"
#include "clock/epoch.h"
#include "platform/counter_file.h"
#include "platform/held_folder.h"
#include "platform/owner_lock.h"
#include "publish/kept_inquest.h"
#include "publish/read_only.h"
#include "transport/identity.h"

namespace cotime::clock {
namespace {

namespace fs = std::filesystem;
using platform::Access;
using platform::Descriptor;
using platform::facts_of;
using platform::file_number;
using platform::HeldFolder;
using platform::is_same_file;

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

// False if handles that are open on the page may have another copy, which nobody keeps up to date.
bool has_own_copy(const Pair& pair) {
  const std::uint64_t inode = pair.copy.inode;
  return inode != 0 && inode == pair.notes.copy_file.st_ino;
}

void check(int failure, const fs::path& path) {
  if (failure != 0) throw std::system_error(failure, std::generic_category(), "cannot map " + path.string());
}

}  // namespace

PageOwner::PageOwner(const fs::path& page, Sources sources)
    : path_(fs::absolute(page)),
      draft_(fs::path{path_} += kDraftSuffix),
      sources_(std::move(sources)),
      lock_(lock_page(path_)),
      header_{.boot = this_boot(),
              .counter_file = file_number(facts_of(sources_.counter)),
              .counter = text_of(sources_.counter)},
      boot_(name_of_boot(header_.boot, path_, sources_.counter)),
      note_(sources_.state, "last-page") {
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

MappedPair PageOwner::take() {
  installed_ = false;
  check_place();
  const MarkerFiles files = open_sources().files;
  MappedPair earlier;
  HeldFolder folder{path_.parent_path()};
  const int failure = Pair::map(folder.plain_file(path_).c_str(), Access::kWrite, nullptr, earlier);
  // A page that is cut short while it is being mapped gives ENOSPC. A full file system fails the draft too.
  if (failure != ENOENT && failure != ESTALE && failure != EINVAL && failure != ENOSPC) check(failure, path_);
  const bool rebooted = failure == ESTALE && !earlier;
  if (failure != 0) earlier.reset();
  const PageHeader header = earlier ? earlier->page.header : PageHeader{};
  if (earlier) attach_copy(*earlier);
  // The header is whole if the page is still intact after it.
  if (earlier && header.counter_file == header_.counter_file && !earlier->page.head().moved() &&
      earlier->notes.at_opening.files == files && attach(*earlier, earlier->notes.at_opening) == 0 &&
      earlier->vouches_for(earlier->page.head(), earlier->notes.at_opening)) {
    header_ = header;
    label_copy(*earlier);
    named_ = earlier->notes.page_file;
    files_ = std::move(opened_);
    installed_ = true;
    lend();
    return earlier;
  }

  if (sources_.counter.empty()) {
    header_.tick_scale = platform::nominal_tick_scale();
    header_.plain_scale = platform::Counter(header_.tick_scale).plain().scale;
  }
  const Pair* const lost = header.counter_file == header_.counter_file ? earlier.get() : nullptr;
  MappedPair pair = rebooted ? draft() : draft_after_loss(lost, files);
  // What is left of a page, or a copy of one, may have been set for all that can be told.
  const bool had_time =
      !rebooted && (lost_clock_ || pair->claim().boot == boot_ ||
                    (earlier ? earlier->was_set() : failure != ENOENT) || note_.lists(boot_).value_or(true));
  // Nobody can tell any more what the earlier page's readers have seen, so the new one has epochs of its own.
  if (had_time) header_.epoch_offset = (random_word() % 0x8000 + 0x4000) * kNextSetting;
  pair->page.header.epoch_offset = header_.epoch_offset;
  if (had_time && lost != nullptr) pair->page.agent_area = lost->page.agent_area;
  took_over_ = earlier != nullptr;
  commit(*pair);
  if (!had_time) install();
  if (earlier) earlier->page.head_word |= Head::kMoved;
  predecessor_ = std::move(earlier);
  return pair;
}

// It takes over what the last copy holds, which the draft then replaces.
MappedPair PageOwner::draft_after_loss(const Pair* earlier, const MarkerFiles& files) {
  CopyFile left{};
  const bool has_left = read_copy(left);
  recall_lost_clock(earlier);
  MappedPair pair = draft();
  if (!lost_clock_) recall_unlabelled_clock(pair->claim());
  if (has_left && left.is_kept_up()) CopyFile::around(pair->copy).consent = left.consent;
  // Any other page that has had this region since has claimed it.
  const Entry last = left.copy.load();
  const bool is_heir = has_left && last.files == files && last.claim == pair->claim().page;
  lost_inquest_ = is_heir ? KeptInquest::inherited_from(left, header_.tick_scale) : Inquest{};
  // A scale that is measured afresh may be 1 kHz off, which is seconds after a year. Such a clock is held
  // only to the time at which its entry began.
  if (lost_clock_ && lost_clock_->tick_scale != LostClock::kUnknownScale) {
    // A restored VM finds a marked, unclaimed region behind the same device.
    const records::Claim& claim = pair->claim();
    lost_clock_->region_kept =
        lost_clock_->last.files == files &&
        (claim.boot == boot_ || (claim.page == 0 && pair->host_status().signal().marker() != 0));
  }
  return pair;
}

Entry PageOwner::open_sources() {
  opened_ = {sources_.vmclock.empty() ? Descriptor{} : open_for_lending(sources_.vmclock),
             open_for_lending(sources_.region)};
  return {.files = {file_number(facts_of(opened_[0])), file_number(facts_of(opened_[1]))}};
}

int PageOwner::attach(Pair& pair, const Entry& entry) const {
  const PathText vmclock = text_of(sources_.vmclock);
  const PathText region = text_of(sources_.region);
  if (const int failure = pair.attach(entry, vmclock.data(), region.data())) return failure;
  pair.page.vmclock.set(vmclock);
  pair.page.region.set(region);
  pair.page.region_device = facts_of(opened_[1]).st_dev;
  return 0;
}

// A page that has a claim has had its copy from the start, so none is made for it later.
void PageOwner::attach_copy(Pair& pair) const {
  const fs::path copy = beside(path_, kCopySuffix);
  HeldFolder folder{path_.parent_path()};
  if (pair.notes.at_opening.claim == 0)
    platform::create_whole(folder.entry(copy), {}, sizeof(CopyFile), 0644);
  // If it has just been lost, mend() finds that.
  if (std::error_code lost; facts_of(folder.plain_file(copy)).st_size == sizeof(EntryCopy))
    fs::resize_file(folder.plain_file(copy), sizeof(CopyFile), lost);
  pair.attach_copy(folder.plain_file(copy).c_str());
  if (pair.copy.inode == 0 || pair.notes.at_opening.claim == 0) pair.copy.inode = pair.notes.copy_file.st_ino;
  if (CopyFile& file = CopyFile::around(pair.copy); !file.is_kept_up() || !has_own_copy(pair)) {
    file.inquest = {};
    file.consent = {};
  }
}

void PageOwner::label_copy(Pair& pair) const {
  pair.copy.tick_scale = header_.tick_scale;
  pair.copy.boot = boot_ + header_.counter_file;
}

// The copy gives way to the draft's, but must outlast this agent too until the new clock is set.
void PageOwner::recall_lost_clock(const Pair* earlier) {
  const std::uint64_t boot = boot_ + header_.counter_file;
  const fs::path kept = beside(path_, kLostSuffix);
  HeldFolder folder{path_.parent_path()};
  const fs::path copy = beside(path_, kCopySuffix);
  if (LostClock::in_copy(folder.plain_file(copy), boot) ||
      (earlier == nullptr && LostClock::in_copy(folder.plain_file(copy), 0)))
    fs::rename(folder.entry(copy), folder.entry(kept));
  lost_clock_ = LostClock::in_copy(folder.plain_file(kept), boot);
  if (!lost_clock_ && earlier != nullptr && earlier->notes.at_opening.terms.is_set())
    lost_clock_ = {earlier->notes.at_opening, earlier->page.header.tick_scale};
}

// Release 0.4.0's copy names no boot. It is of this one if the region is still claimed for its page. It is
// also if the clock has been set in this boot, since the first page of a boot replaces the copy.
// If the disk does not say, a needless wait for consent is better than a step back with none.
void PageOwner::recall_unlabelled_clock(const records::Claim& claim) {
  const fs::path kept = beside(path_, kLostSuffix);
  HeldFolder folder{path_.parent_path()};
  const auto found = LostClock::in_copy(folder.plain_file(kept), 0);
  if (!found) return;
  if (claim.boot == boot_ ? claim.page == found->last.claim : note_.lists(boot_).value_or(true)) {
    LostClock::label(folder.plain_file(kept), boot_ + header_.counter_file);
    lost_clock_ = {found->last, LostClock::kUnknownScale};
  } else {
    fs::remove(folder.entry(kept));
  }
}

// False unless it is the very file that an agent of this boot wrote, for a page that it did not end.
bool PageOwner::read_copy(CopyFile& into) const {
  HeldFolder folder{path_.parent_path()};
  const fs::path copy = folder.plain_file(beside(path_, kCopySuffix));
  const Descriptor file{::open(copy.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC)};
  return file.get() >= 0 && ::pread(file.get(), &into, sizeof into, 0) == sizeof into &&
         into.copy.boot == boot_ + header_.counter_file && into.copy.inode == facts_of(file).st_ino &&
         !into.copy.load().is_stopped();
}

MappedPair PageOwner::draft() {
  check_place();
  Entry first = open_sources();
  HeldFolder folder{path_.parent_path()};
  fs::remove(folder.entry(draft_));
  platform::create_whole(folder.entry(draft_), {reinterpret_cast<const char*>(&header_), sizeof header_},
                         sizeof(Page), 0644, [&](ino_t inode) { header_.inode = inode; });
  MappedPair pair;
  check(Pair::map(folder.plain_file(draft_).c_str(), Access::kWrite, nullptr, pair), draft_);
  fs::remove(folder.entry(beside(path_, kCopySuffix)));
  check(attach(*pair, first), sources_.region);
  attach_copy(*pair);
  label_copy(*pair);
  first.claim = random_word() | 1U;
  // Generations start anywhere, so that no stamp or note of a handle's fits two pages.
  const std::uint64_t generation = (random_word() >> 32U | 1U) << 24U;
  pair->page.store(generation, first);
  pair->page.head_word = Head::of(generation, true).word;
  return pair;
}

void PageOwner::commit(const Pair& pair) {
  claim(pair, pair.page.entry());
  if (installed_) take_name();
  if (files_[1].get() < 0) {
    files_ = std::move(opened_);
    return;
  }
  // The numbers stay, since the lender's thread uses them.
  for (std::size_t i = 0; i < files_.size(); ++i) ::dup3(opened_[i].get(), files_[i].get(), O_CLOEXEC);
  opened_ = {};
}

void PageOwner::install() {
  check_place();
  lend();
  take_name();
  installed_ = true;
  fs::remove(HeldFolder{path_.parent_path()}.entry(beside(path_, kLostSuffix)));
}

void PageOwner::take_name() {
  const HeldFolder folder{path_.parent_path()};
  const struct stat page = facts_of(folder.entry(draft_));
  fs::rename(folder.entry(draft_), folder.entry(path_));
  named_ = page;
}

bool PageOwner::moves_to(const fs::path& region) {
  const struct stat named = facts_of(region);
  if (named.st_nlink == 0) return false;
  sources_.region = fs::absolute(region);
  if (is_same_file(named, facts_of(files_[1]))) return false;
  took_over_ = true;
  return true;
}

bool PageOwner::has_page(const Pair& pair) const {
  const struct stat named = facts_of(installed_ ? path_ : draft_);
  return is_same_file(named, pair.notes.page_file) && named.st_size == sizeof(Page) &&
         pair.page.header == header_ && has_own_copy(pair) &&
         is_same_file(facts_of(beside(path_, kCopySuffix)), pair.notes.copy_file);
}

void PageOwner::claim(const Pair& pair, const Entry& entry) {
  // Plain stores, since the region may be uncached.
  const auto keep = [](std::atomic<std::uint64_t>& word, std::uint64_t value) {
    if (word.load() != value) word.store(value, std::memory_order_release);
  };
  records::Claim& claim = pair.claim();
  keep(claim.page, entry.claim);
  if (took_over_) keep(claim.took_over, entry.files.region);
  if (!entry.terms.is_set()) return;
  keep(claim.boot, boot_);
  if (!entry.terms.model.free_running) keep(claim.serving, entry.claim);
  note_.keep(boot_);
}

bool PageOwner::mend() {
  const bool unlocked = !is_same_file(facts_of(lock_), facts_of(beside(path_, ".lock")));
  if (unlocked) lock_ = lock_page(path_);
  const bool unreachable = lender_ && lender_->lost();
  if (installed_ && (unreachable || !lender_)) lend();
  return unlocked || unreachable;
}

// The clock is worth keeping for the applications that can open the files themselves.
void PageOwner::lend() try {
  lender_.reset();
  const bool exposed = HeldFolder{path_.parent_path()}.exposed();
  lender_ = std::make_unique<Lender>(
      files_, exposed ? fs::path{path_} += kLenderSuffix : beside(path_, kLenderSuffix));
  note_shortfall(Shortfall::kReadersSocket, 0);
} catch (const std::system_error& error) {
  note_shortfall(Shortfall::kReadersSocket, error.code().value());
}

}  // namespace cotime::clock
