// A periodic timerfd of the program. From its first read on, the kernel makes it readable a little before
// each tick, and the read waits for the rest. So the kernel's timer is only a bell: what has expired is kept
// here.
#pragma once

#include <pthread.h>
#include <sys/uio.h>

#include <atomic>
#include <cstdint>
#include <ctime>
#include <optional>

#include "run/loop.h"
#include "run/timer_identity.h"

namespace cotime::run {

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

  // Sets the bells of this thread's timers again where that is due. Gives the time until the next is, in
  // whole ms.
  [[nodiscard]] static std::optional<std::int64_t> renew_bells();

 private:
  class Lock;
  struct Due;
  struct Setting;
  // The kernel's clock shows a time in this span at an expiry.
  struct Bell {
    std::int64_t earliest;
    std::int64_t width;
  };
  enum class Answer : std::uint8_t { kGiven, kNotYet, kInterrupted, kWouldBlock };

  [[nodiscard]] static Timer* find_place(int file);
  [[nodiscard]] static std::int64_t bell_lead(std::int64_t now);
  [[nodiscard]] static std::optional<Setting> set_kernels(int file, int flags, itimerspec setting,
                                                          itimerspec* old);

  [[nodiscard]] static std::optional<Bell> next_in_kernel(int file);
  [[nodiscard]] bool has_number(int file, Identity identity) const;
  [[nodiscard]] bool has_number(int file) const { return has_number(file, identity_of(file)); }
  [[nodiscard]] bool is_set_in_kernel(int file) const;
  [[nodiscard]] bool find_open_number();
  void hand_over(int file);
  [[nodiscard]] bool is_another_at(int file);
  [[nodiscard]] bool is_cancelled(int file) const;
  void replace(std::int64_t first, std::int64_t period, itimerspec& old);
  bool show(itimerspec& setting) const;
  void ring_at(int file, std::int64_t kernel_time);
  [[nodiscard]] bool adopt_others_setting(int file, std::uint64_t rings, std::optional<Bell> found);
  [[nodiscard]] bool is_shared() const;
  [[nodiscard]] std::int64_t time_to_bell(const Fix& fix);
  void ring_for_next(int file, const Fix& fix, bool in_stages);
  void ring_after(int file, const Fix& fix, std::optional<Bell> found);
  void plan_renewal(std::int64_t now);
  void renew_bell();
  void ring_again(int file, bool in_stages);
  [[nodiscard]] bool has_time_to_spin(std::int64_t left);
  [[nodiscard]] bool is_being_drained(const Read& call);
  [[nodiscard]] Due take(const Read& call, std::uint64_t rings, std::optional<Bell> found, const Fix& fix,
                         bool in_stages);
  [[nodiscard]] Answer answer(const Read& call, std::uint64_t& count, std::uint64_t bell, bool in_stages);
  [[nodiscard]] Answer wait_for(const Read& call, const Due& due, Aim aim);

  std::atomic<int> file_ = -1;  // One of its numbers.
  std::atomic<Identity> identity_ = Identity::kUnknown;
  std::atomic<std::uint64_t> settings_ = 0;  // How often the program has set it.
  std::atomic<std::int64_t> period_ = 0;     // 0 unless the present setting is moved.
  std::atomic<std::int64_t> rings_at_ = 0;   // On the kernel's clock. 0 while the program's setting stands.
  std::atomic<std::int64_t> renewal_ = 0;    // On that clock too, or 0 for none.

  // These are under the lock, as is every change of those above but the first two.
  std::int64_t next_ = 0;  // The first expiry that has not been read, on the program's clock.
  Bell bell_{};            // When the kernel has really put it.
  std::int64_t suspended_ = 0;
  bool spins_ = false;       // Else the bell rings at the tick itself.
  bool repeated_ = false;    // An expiry of this setting has been read.
  unsigned set_before_ = 0;  // So many forks.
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
