// thief PERCENT SECONDS: takes that share of each core that it may use, in bursts, as a busy hypervisor does.
//
// It needs root. Unlike a hypervisor, it never stops a core that holds one of the kernel's spin locks.
#include <sched.h>

#include <chrono>
#include <random>
#include <string>
#include <thread>
#include <vector>

namespace {

using Clock = std::chrono::steady_clock;

void steal(int core, double share, Clock::time_point end) {
  cpu_set_t one;
  CPU_ZERO(&one);
  CPU_SET(core, &one);
  ::sched_setaffinity(0, sizeof one, &one);
  const sched_param highest{99};
  ::sched_setscheduler(0, SCHED_FIFO, &highest);
  std::mt19937 random{std::random_device{}()};
  std::uniform_real_distribution<> milliseconds(1, 10);
  while (Clock::now() < end) {
    const std::chrono::duration<double, std::milli> burst{milliseconds(random)};
    for (const auto until = Clock::now() + burst; Clock::now() < until;) {
    }
    std::this_thread::sleep_for(burst * (1 - share) / share);
  }
}

}  // namespace

int main(int argc, char** argv) {
  if (argc != 3) return 2;
  const auto end = Clock::now() + std::chrono::seconds{std::stoi(argv[2])};
  cpu_set_t cores;
  ::sched_getaffinity(0, sizeof cores, &cores);
  std::vector<std::jthread> thieves;
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &cores)) thieves.emplace_back(steal, core, std::stod(argv[1]) / 100, end);
  }
}
