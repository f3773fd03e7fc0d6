// A periodic timerfd of the program. From its first read on, the kernel makes it readable a little before
// each tick, and the read waits for the rest. So the kernel's timer only wakes the thread, and this class
// counts the program's expiries. timer_table.cpp finds a descriptor's timer, timer.cpp takes the program's
// settings, timer_arming.cpp arms the kernel's timer, and timer_read.cpp answers the reads.
#pragma once

#include <pthread.h>
#include <sys/uio.h>

#include <atomic>
#include <cstdint>
#include <ctime>
#include <optional>
#include <span>

#include "library/run/loop.h"
#include "library/run/timer_identity.h"

namespace cotime::run {

// The kernel's timer expires up to this long before a tick. That covers nearly every wake-up, and leaves the
// wait enough for a sleep from which it learns how long to spin.
constexpr std::int64_t kWakeUpAdvance = 300'000;
// Over a longer time, a change of the drift could outgrow that advance. So a read that blocks for longer
// waits in stages, each for half of what is left.
constexpr std::int64_t kLongestStage = 100'000'000;

class Timer {
 public:
  // One of the program's reads. Its parts may be looked at only once the kernel has filled them.
  struct Read {
    int file;
    const iovec* parts;
    int count;
    int flags;  // Of preadv2().
    ssize_t (*pass_on)(const Read&);

    [[nodiscard]] bool blocks() const;
  };

  // Null if no periodic timer has been set under this number or a duplicate. It may have been closed since.
  [[nodiscard]] static Timer* find(int file);

  // Each takes what the kernel's call has returned, and returns it.
  static int note_new(int file, Identity identity = new_identity());
  static int note_duplicate(int file, int duplicate);

  // As timerfd_settime(), timerfd_gettime() and read() do.
  [[nodiscard]] static int set(int file, int flags, itimerspec setting, itimerspec* old);
  [[nodiscard]] int get(int file, itimerspec* setting);
  [[nodiscard]] ssize_t read(const Read& call);

  // Arms this thread's timers again where that is due. Gives the time until the next such renewal, in
  // whole ms.
  [[nodiscard]] static std::optional<std::int64_t> renew_expiries();

 private:
  class Lock;
  struct Due;
  struct Setting;
  // The kernel's clock shows a time in this span at an expiry.
  struct KernelExpiry {
    std::int64_t earliest;
    std::int64_t width;
  };
  enum class Answer : std::uint8_t { kGiven, kNotYet, kInterrupted, kWouldBlock };

  // In place of the first expiry, for a setting that stops the timer.
  static constexpr std::int64_t kNoExpiry = INT64_MAX;

  // timer_table.cpp
  [[nodiscard]] static std::span<Timer> table();
  [[nodiscard]] static Timer* find_place(int file);
  [[nodiscard]] bool try_to_take(int file, bool reuses);
  [[nodiscard]] bool has_number(int file, Identity identity) const;
  [[nodiscard]] bool has_number(int file) const { return has_number(file, identity_of(file)); }
  [[nodiscard]] bool is_set_in_kernel(int file) const;
  [[nodiscard]] bool find_open_number();
  void hand_over(int file);
  [[nodiscard]] bool is_another_at(int file);

  // timer.cpp
  [[nodiscard]] static Timer* find_or_place(const Schedule& schedule, int file, const itimerspec& setting);
  [[nodiscard]] static int apply(const Schedule& schedule, Timer* timer, int file, int flags,
                                 const itimerspec& setting, itimerspec* old);
  [[nodiscard]] static std::optional<Setting> give_to_kernel(int file, int flags, itimerspec setting,
                                                             itimerspec* old);
  [[nodiscard]] static bool detect_steering(Timer* timer, int flags, const itimerspec& setting, Setting made,
                                            const itimerspec& old);
  [[nodiscard]] bool corrects_expiry(int flags, const itimerspec& setting, Setting made,
                                     std::int64_t period) const;
  void take_up_setting(std::int64_t first, std::int64_t period, itimerspec& old);
  [[nodiscard]] bool is_shared() const;
  bool restore_programs_expiry(itimerspec& setting) const;

  // timer_arming.cpp
  [[nodiscard]] static std::int64_t wake_up_advance(std::int64_t now);
  [[nodiscard]] std::int64_t time_to_wake_up(const Fix& fix);
  void arm_at(int file, std::int64_t kernel_time);
  void arm_for_next(int file, const Fix& fix, bool in_stages);
  void arm_after_read(int file, const Fix& fix, std::optional<KernelExpiry> found);
  void rearm(int file, bool in_stages);
  [[nodiscard]] static std::optional<KernelExpiry> next_in_kernel(int file);
  void note_first_expiry(int file);
  void plan_renewal(std::int64_t now);
  [[nodiscard]] std::optional<std::int64_t> renew_if_due();
  void renew_expiry();
  [[nodiscard]] static std::uint64_t polls_of_thread();

  // timer_read.cpp
  [[nodiscard]] bool adopt_others_setting(int file, std::uint64_t kernel_count,
                                          std::optional<KernelExpiry> found);
  [[nodiscard]] bool is_cancelled(int file) const;
  [[nodiscard]] std::optional<std::int64_t> time_to_spare(std::int64_t left);
  [[nodiscard]] bool is_being_drained(const Read& call);
  void choose_whether_to_spin(std::int64_t period, std::int64_t left, const Fix& fix);
  [[nodiscard]] std::int64_t count_with_suspend(std::int64_t count, std::uint64_t kernel_count,
                                                std::int64_t period);
  [[nodiscard]] Due take(const Read& call, std::uint64_t kernel_count, std::optional<KernelExpiry> found,
                         const Fix& fix, bool in_stages);
  [[nodiscard]] Answer answer_unmoved(int file, std::uint64_t early_for);
  [[nodiscard]] Answer answer(const Read& call, std::uint64_t& count, std::uint64_t early_for,
                              bool in_stages);
  void put_back(int file, const Due& due, std::int64_t now);
  [[nodiscard]] Answer wait_for(const Read& call, const Due& due, Aim aim);
  [[nodiscard]] ssize_t read_until_given(const Read& call);

  std::atomic<int> readers_ = 0;  // The threads in read(), and any that has ended there.
  std::atomic<int> file_ = -1;    // One of its numbers.
  std::atomic<Identity> identity_ = Identity::kUnknown;
  std::atomic<std::uint64_t> settings_ = 0;  // How often the program has set it.
  std::atomic<std::int64_t> period_ = 0;     // 0 unless the present setting is moved.
  std::atomic<std::int64_t> armed_for_ = 0;  // On the kernel's clock. 0 while the program's setting stands.
  std::atomic<std::int64_t> renewal_ = 0;    // On that clock too, or 0 for none.

  // These are under the lock, as is every change of those above but the first three.
  std::int64_t next_ = 0;          // The first expiry that has not been read, on the program's clock.
  KernelExpiry kernel_expiry_{};   // Where the kernel has really put `armed_for_`.
  std::int64_t suspended_ = 0;     // The time_suspended() that the count has taken in.
  bool is_steered_ = false;        // It follows another clock, so no setting of it is moved again.
  bool spins_ = false;             // Else the kernel's timer expires at the tick itself.
  bool was_read_ = false;          // An expiry of this setting has been read.
  unsigned forks_at_setting_ = 0;  // As forks_either_way() then was.
  struct Usage {
    pthread_t thread;
    std::int64_t not_working;  // From any origin.
    std::int64_t left;         // Until the tick.
    std::uint64_t polls;
    bool may_drain;  // The thread has polled since it was last refused.
  } usage_{};        // At the last read.
  Loop loop_;
};

}  // namespace cotime::run
