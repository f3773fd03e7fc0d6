// Keeps a handle on the files that are in force. One way of opening serves the first time and every later
// one.
#pragma once

#include <atomic>
#include <filesystem>
#include <string>

#include "clock/page/files.h"
#include "clock/page/socket_permit.h"

namespace cotime::clock {

// The longest time between two polls for a new page. It is well under the time that a new agent takes to be
// SYNCED.
constexpr Nanos kRetry = std::chrono::milliseconds{20};
// How long an opening waits for an agent that does not answer.
constexpr Nanos kPatienceAtOpening = std::chrono::seconds{1};
constexpr Nanos kPatienceInARead = std::chrono::milliseconds{2};

// What a handle asks to be, on its first files and on all that follow.
enum class Role : bool { kMemberIfAdmitted, kObserver };

class Tracker {
 public:
  // Throws std::system_error, with the errors of cotime_open().
  Tracker(const std::filesystem::path& page, Nanos patience, Role role);
  Tracker(const Tracker&) = delete;
  Tracker& operator=(const Tracker&) = delete;
  ~Tracker();

  // Pairs with adopt(). Earlier files stay readable for as long as the handle is open.
  [[nodiscard]] const Files& files() const { return *files_.load(std::memory_order_acquire); }

  // A silent agent may have come back on another page, so a read then polls the path now and then.
  [[nodiscard]] bool poll_is_due(RawTime now) const {
    return has_passed(kRetry, polled_.load(std::memory_order_relaxed), now);
  }

  // What is to become of a reading. All but the first mean another read.
  enum class Advice : std::uint8_t {
    kKeep,
    kRenew,
    kDoubt,  // No marker could reach the handle, unless an agent shows that it still holds these files.
    kFollowed,
  };

  // Call this after each careful `read` of `from`. It makes system calls only if the files are lost, if
  // neither the agent nor the daemon is there to say so, or if the agent has yet to see a marker.
  [[nodiscard]] Advice attend(const Files& from, const HandleState::Careful& read) noexcept;

 private:
  struct Names {
    std::string page;
    std::string ceiling;
  };

  // True if `span` has passed, and also if the counter has gone back.
  [[nodiscard]] static bool has_passed(Nanos span, RawTime since, RawTime now) {
    return static_cast<std::uint64_t>((now - since).count()) >= static_cast<std::uint64_t>(span.count());
  }

  [[nodiscard]] int open_first(const Names& names, Nanos patience);
  [[nodiscard]] int open(const Names& names, const Files* earlier, Nanos patience,
                         MappedFiles& result) noexcept;
  void wake_agent(const Files& mapped, RawTime now) noexcept;
  [[nodiscard]] bool is_unattended(const HandleState::Careful& read);
  [[nodiscard]] bool has_lost_its_name(const Files& mapped) const noexcept;
  [[nodiscard]] bool has_just_failed(const Files& from) const;
  [[nodiscard]] bool follow(const Files& from, bool lost) noexcept;
  [[nodiscard]] bool adopt(const Files& from, MappedFiles& next) noexcept;

  std::atomic<const Files*> files_{nullptr};
  std::atomic<RawTime> polled_{};
  std::atomic<RawTime> named_at_{};
  std::atomic<RawTime> rang_at_{};
  std::atomic<RawTime> failed_at_{};
  std::atomic<ino_t> failed_on_{};     // The file that had the page's name then, or 0.
  std::atomic<Nanos> pause_{};         // From then until the next attempt at that file.
  std::atomic<HostTime> host_seen_{};  // The host's published time,
  std::atomic<RawTime> host_since_{};  // and when this handle first saw it.
  Names names_;
  std::string lender_;
  SocketPermit socket_permit_;
  Role role_;
};

// Hides the library's system calls from its caller: errno stays, and the thread is not cancelled in them.
class Unobtrusive {
 public:
  Unobtrusive();
  Unobtrusive(const Unobtrusive&) = delete;
  Unobtrusive& operator=(const Unobtrusive&) = delete;
  ~Unobtrusive();

 private:
  int errno_;
  int cancel_state_ = 0;
};

}  // namespace cotime::clock
