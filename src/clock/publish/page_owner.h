// The agent's ownership of the clock as files: the lock, the page, the ceiling and the socket.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <optional>

#include "clock/page/consent.h"
#include "clock/page/files.h"
#include "clock/publish/disk_note.h"
#include "clock/publish/lender.h"

namespace cotime::clock {

struct Sources {
  std::filesystem::path counter;  // A counter file; empty for the TSC at its nominal rate.
  std::filesystem::path vmclock;  // Empty if there is none.
  std::filesystem::path region;   // The guest's private region, which holds the HostStatus.
  std::filesystem::path state;    // A folder that outlasts the page's and the region's; empty for none.
  Members members;
  // Reads the reference that a region is served from. Only a guest that is a process of the host can.
  std::function<records::Dated(const records::HostStatus&)> reference;
  bool in_vm = false;
  bool follows_an_agent = false;  // An earlier one has left its page or its lock.
  std::string name;               // Of a guest that is a process. Those may share a state folder.
  bool region_was_free = false;   // An earlier agent had used it, but nobody had it when this one began.
};

// Whether the claim was made in this container, but in an earlier boot. No handle of that clock can be left.
[[nodiscard]] bool has_rebooted_since(const records::Claim& claim, const std::filesystem::path& counter);

// How far a clock is known to have got.
struct Reach {
  HostTime time{};
  std::uint64_t epoch = 0;
  std::uint64_t timescale = 0;
  SavedState saved_state{};  // Only a ceiling has one.
};

// A call that throws may be made again.
class PageOwner {
 public:
  // What earlier agents have left in this boot.
  struct Found {
    MappedFiles files;  // Null if there is no page.
    bool has_ceiling = false;
    bool has_region = false;
    bool is_trace = false;  // Something is at the page's path, and may have been a clock of this boot.
  };

  // Throws if another agent owns the page.
  PageOwner(const std::filesystem::path& page, Sources sources);

  [[nodiscard]] Found find();
  // True if files that find() gave have been lost and put back.
  [[nodiscard]] static bool was_lost(const Files& files);
  // Goes on with all that find() gave.
  void resume(Files& files);

  // Ends the clock whose ceiling is at the path. Says how far that had got, and gives the ceiling's `note`.
  [[nodiscard]] std::optional<Reach> end_named(EpochNote& note);

  // The last ceiling's file that had the path.
  [[nodiscard]] const platform::Descriptor& ceiling() const { return lent_[kCeiling]; }

  // A consent stands only while an empty file does, its *token*. That is named by its inode and the time of
  // its last change, which no copy or move keeps. These give that name, or 0 if there is no such file.
  [[nodiscard]] std::uint64_t token() const;
  [[nodiscard]] std::uint64_t keep_token(bool wanted) const;

  // Whether the region or the state folder says that the clock has been set in this boot. Empty if only the
  // folder could, and is silent. Only the first call waits for it.
  [[nodiscard]] std::optional<bool> recalls_a_time(const Files& files);

  // Whether the daemon's record says that somebody may still have a lost region of this guest's.
  [[nodiscard]] bool may_have_an_earlier_region() const;

  // Whether the region's last clock was another container's, and no handle of that can be left.
  [[nodiscard]] bool is_in_a_new_container(const Files& files) const;

  // Whether the lock or the region shows that an earlier agent ran in this boot, and in this very place.
  [[nodiscard]] bool had_applications(const Files& files) const;

  // A blank page and ceiling, for the same counter as the last that were found or made.
  [[nodiscard]] MappedFiles draft();
  // Puts these files in place of the last ones. They must already have an entry.
  void install(const Files& files);
  [[nodiscard]] bool installed(const Files& files) const;

  // True if `region` is another file than theirs. The next draft is then for it.
  [[nodiscard]] bool moves_to(const Files& files, const std::filesystem::path& region);
  // False if the page or the ceiling is no longer whole at its path, or the counter file or vmclock is
  // another.
  [[nodiscard]] bool has(const Files& files) const;

  // Writes the page's claim into its region, unless it is there. A VM's region is new after each restore.
  void claim(const Files& files, bool is_set);
  // Writes only the part of the claim which says that the clock is set in this boot. The timing thread may
  // call it.
  void name_boot(const Files& files) const;

  // Makes the folder, the lock and the socket again if they are gone. True if it had to.
  bool mend();

  [[nodiscard]] std::uint64_t boot() const { return boot_; }
  // The last agent's name for this boot. It differs if that gave the page another path.
  [[nodiscard]] std::uint64_t former_boot() const { return former_boot_; }
  [[nodiscard]] bool is_of_this_boot(std::uint64_t name) const {
    return name == boot_ || name == former_boot_;
  }
  // Identifies this boot together with the page's counter.
  [[nodiscard]] std::uint64_t label(const PageHeader& page) const { return boot_ + page.counter_file; }
  [[nodiscard]] const Sources& sources() const { return sources_; }

 private:
  void give_trails(Files& files);
  void open_markers();
  [[nodiscard]] int attach_markers(Files& files);
  void open_ceiling(const std::filesystem::path& path);
  void check_place() const;
  void note_named(const Files& files);
  void name_covered_files();
  void take_descriptors();
  void lend();

  std::filesystem::path path_;
  Sources sources_;
  platform::Descriptor lock_;
  PageHeader header_;
  std::uint64_t boot_;  // Names this boot of this guest.
  std::uint64_t bare_boot_;
  std::uint64_t former_boot_;
  std::uint64_t container_;
  DiskNote boots_;             // The boots in which the clock was set.
  struct stat named_{};        // The last page of this agent's that had the path.
  platform::Descriptor page_;  // It leads to that page, but does not count as an opener.
  bool may_be_covered_ = true;
  bool has_asked_disk_ = false;
  bool took_over_ = false;
  std::optional<Trails> trails_;
  LentFiles lent_;    // Of the files that have the path.
  LentFiles opened_;  // Of the last draft.
  std::unique_ptr<Lender> lender_;
};

}  // namespace cotime::clock
