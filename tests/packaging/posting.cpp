// Preloaded into a program on cotime_cycle in a VM, it posts each tick's reading in the file $POST.
//
// The judge's bracket around that reading spans the whole wait. So a second reading follows it, whose bracket
// is narrow.
#include <dlfcn.h>

#include <cstdlib>
#include <thread>

#include "common/platform/mapping.h"
#include "packaging/post.h"

namespace {

using cotime::Post;

// A real-time thread that only spun would starve the guest while the judge is stopped.
void await_judge(const Post& post) {
  for (int looks = 0; !post.may_read(); ++looks) {
    if (looks > 10'000) std::this_thread::sleep_for(std::chrono::microseconds{100});
  }
}

}  // namespace

extern "C" int cotime_cycle_step(cotime_cycle* cycle, cotime_cycle_turn* turn, cotime_tick* tick) {
  static const auto step =
      reinterpret_cast<decltype(&cotime_cycle_step)>(::dlsym(RTLD_NEXT, "cotime_cycle_step"));
  static const cotime::platform::Mapping file{std::getenv("POST"), cotime::platform::Access::kWrite,
                                              sizeof(Post)};
  static cotime_clock* const clock = [] {
    cotime_clock* opened = nullptr;
    if (cotime_open(nullptr, &opened) != 0) std::abort();
    return opened;
  }();
  Post& post = file.as<Post>();
  const int outcome = step(cycle, turn, tick);
  if (outcome < 0 || outcome == COTIME_WAITING) return outcome;
  // No other thread gets a tick while this one holds its own.
  post.send(tick->woke);
  await_judge(post);
  post.send(cotime_now(clock));
  await_judge(post);
  return outcome;
}
