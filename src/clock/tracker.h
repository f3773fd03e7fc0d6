// Keeps a handle on the pair that is in force. One way of opening serves the first time and every later one.
#pragma once

#include <atomic>
#include <filesystem>
#include <optional>
#include <string>

#include "clock/filters.h"
#include "clock/pair.h"

namespace cotime::clock {

// Between two looks for a new page. It is well under the time that a new agent takes to be SYNCED.
constexpr Nanos kRetry = std::chrono::milliseconds{20};

class Tracker {
 public:
  // Throws std::system_error, with the errors of cotime_open().
  explicit Tracker(const std::filesystem::path& page);
  Tracker(const Tracker&) = delete;
  Tracker& operator=(const Tracker&) = delete;
  ~Tracker();

  // Pairs with follow(). An earlier pair stays readable for as long as the handle is open.
  [[nodiscard]] const Pair& pair() const { return *pair_.load(std::memory_order_acquire); }

  // A silent agent may have come back on another page, so a read then takes a closer look now and then.
  [[nodiscard]] bool look_is_due(RawTime now) const {
    return has_passed(kRetry, looked_.load(std::memory_order_relaxed), now);
  }

  enum class Liveness : std::uint8_t {
    kSound,
    kDoubtful,    // There may be a better page, but this one still holds.
    kUnattended,  // Likewise, but neither agent nor daemon is there to say if the files are lost.
    kLost,
  };

  // Makes no system call. `entry`, `view` and `reading` are of one moment of `pair`, whose head was `head`.
  [[nodiscard]] Liveness liveness_of(const Pair& pair, Head head, const Entry& entry, const View& view,
                                     const Reading& reading);

  // Opens the page's path again, unless that has only just failed. True if `from` is no longer the pair.
  // `reached` is its clock's time. `before_moving` gets the new one before any other thread can see it.
  template <class BeforeMoving>
  bool follow(const Pair& from, Liveness liveness, HostTime reached, BeforeMoving before_moving) noexcept {
    MappedPair next = find_successor(from, liveness, reached);
    if (next) {
      before_moving(*next);
      adopt(from, std::move(next));
    }
    return &pair() != &from;
  }

  // True if the region may have lost its name, so that no marker would reach it. The path that led to it at
  // the opening must lead to it still. If none did, the page's must, and the region must not be deleted.
  [[nodiscard]] bool has_lost_its_name(const Pair& pair) const noexcept;

  // The same for a SYNCED handle, which asks only four times a second for as long as the answer is no.
  [[nodiscard]] bool name_is_due(RawTime now) const {
    return has_passed(kSilence / 2, named_at_.load(), now);
  }
  [[nodiscard]] bool is_found_nameless(const Pair& pair) noexcept;

  // True if the page has lost its name, and a later agent has a new one that is not yet set.
  [[nodiscard]] bool is_superseded() const noexcept;

  // Since when this handle has found a later agent's page waiting for its time. Empty if it has not, or only
  // for as long as a handover takes.
  [[nodiscard]] std::optional<RawTime> next_page_waits_since(RawTime now) const {
    const RawTime since = drafted_since_.load();
    return since != RawTime::min() && has_passed(kPatience, since, now) ? std::optional{since} : std::nullopt;
  }

 private:
  // Also if the counter has gone back.
  [[nodiscard]] static bool has_passed(Nanos span, RawTime since, RawTime now) {
    return static_cast<std::uint64_t>((now - since).count()) >= static_cast<std::uint64_t>(span.count());
  }

  [[nodiscard]] int open(const Pair* earlier, Nanos patience, MappedPair& result) noexcept;
  [[nodiscard]] MappedPair find_successor(const Pair& from, Liveness liveness, HostTime reached) noexcept;
  void adopt(const Pair& from, MappedPair next) noexcept;

  std::atomic<const Pair*> pair_{nullptr};
  std::atomic<RawTime> looked_{};
  std::atomic<RawTime> named_at_{};
  std::atomic<RawTime> retry_at_{RawTime::min()};
  std::atomic<RawTime> drafted_since_{RawTime::min()};
  std::atomic<std::uint64_t> failed_on_{0};
  std::atomic<HostTime> host_seen_{};  // The host's published time,
  std::atomic<RawTime> host_since_{};  // and when this handle first saw it.
  std::string path_;
  std::string copy_;
  std::string draft_;
  std::string lender_;
  SocketLeave socket_leave_;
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
