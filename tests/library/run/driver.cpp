// A module that waits, as it is loaded, for a thread that sleeps.
#include <thread>

namespace {

[[gnu::constructor]] void start() {
  std::thread([] { std::this_thread::sleep_for(std::chrono::milliseconds{1}); }).join();
}

}  // namespace
