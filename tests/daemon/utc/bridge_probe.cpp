// Judges a VM's bridges against this machine's CLOCK_MONOTONIC_RAW, through a FILE that the two share.
//
//   bridge-probe stamp FILE    in the VM: takes times of its system clock in batches, and converts them
//   bridge-probe judge FILE    on the host. On SIGUSR1 it prints a line of JSON on the stamps since the last
//
// The VM acts only when the judge has seen its last act, so the judge's own clock brackets each stamp.
#include <netinet/in.h>
#include <sys/resource.h>
#include <sys/socket.h>

#include <cotime.hpp>
#include <csignal>
#include <iostream>
#include <nlohmann/json.hpp>
#include <thread>

#include "common/base/errors.h"
#include "common/base/kernel_clocks.h"
#include "packaging/post.h"
#include "protocol/regions/regions.h"

namespace cotime {
namespace {

constexpr std::size_t kBatch = 50;
constexpr Nanos kPrompt = std::chrono::milliseconds{4};
constexpr std::array kLimitsPpm{100.0, 0.0};

struct Batch {
  Post turns;  // One for each stamp, and then one for the readings.
  std::array<Nanos, kBatch> stamps;
  std::array<std::array<Clock::Reading, kBatch>, kLimitsPpm.size()> readings;
};

struct Tally {
  std::int64_t stamps = 0;
  std::int64_t bounded = 0;
  std::int64_t synced = 0;
  std::int64_t prompt = 0;  // In a batch that the machine did not hold up.
  std::int64_t prompt_and_synced = 0;
  std::int64_t dishonest = 0;
  std::int64_t least_bound_ns = INT64_MAX;
  std::int64_t least_bracket_ns = INT64_MAX;
  std::int64_t kernel_ns = 0;  // These two are of the last stamp that had a narrow bracket.
  std::int64_t truth_ns = 0;

  void take(Nanos before, Nanos stamp, const Clock::Reading& reading, Nanos after, Nanos batch) {
    const Nanos time = reading.time.time_since_epoch();
    ++stamps;
    bounded += reading.error != Clock::unbounded;
    synced += reading.status == Clock::Status::synced;
    prompt += batch <= kPrompt;
    prompt_and_synced += batch <= kPrompt && reading.status == Clock::Status::synced;
    dishonest += std::max(before - time, time - after) > reading.error;
    least_bound_ns = std::min(least_bound_ns, reading.error.count());
    least_bracket_ns = std::min(least_bracket_ns, (after - before).count());
    if ((after - before).count() > 2 * least_bracket_ns) return;
    kernel_ns = stamp.count();
    truth_ns = before.count();
  }
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Tally, stamps, bounded, synced, prompt, prompt_and_synced, dishonest,
                                   least_bound_ns, least_bracket_ns, kernel_ns, truth_ns)

int socket_to_itself() {
  const int loop = ::socket(AF_INET, SOCK_DGRAM, 0);
  sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  auto* const plain = reinterpret_cast<sockaddr*>(&address);
  socklen_t size = sizeof address;
  const int on = 1;
  if (loop < 0 || ::setsockopt(loop, SOL_SOCKET, SO_TIMESTAMPNS, &on, sizeof on) != 0 ||
      ::bind(loop, plain, size) != 0 || ::getsockname(loop, plain, &size) != 0 ||
      ::connect(loop, plain, size) != 0)
    throw_errno("cannot make a socket");
  return loop;
}

Nanos stamp_of_a_datagram(int loop) {
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(timespec))> control{};
  msghdr message{.msg_control = control.data(), .msg_controllen = control.size()};
  if (::send(loop, "", 0, 0) < 0 || ::recvmsg(loop, &message, 0) < 0) throw_errno("cannot pass a datagram");
  timespec stamp{};
  std::memcpy(&stamp, &control[CMSG_LEN(0)], sizeof stamp);
  return std::chrono::seconds{stamp.tv_sec} + Nanos{stamp.tv_nsec};
}

// An emulated datagram takes so long that its bracket shows little. So the other stamps are plain reads.
[[noreturn]] void stamp(Batch& batch) {
  const Clock clock;
  std::array bridges{Clock::Bridge(clock, CLOCK_REALTIME, kLimitsPpm[0]),
                     Clock::Bridge(clock, CLOCK_REALTIME, kLimitsPpm[1])};
  static_cast<void>(::setpriority(PRIO_PROCESS, 0, PRIO_MAX));  // The agent needs the VM's one CPU too.
  const int loop = socket_to_itself();
  auto& stamps = batch.stamps;
  for (std::size_t turn = 0;; turn = ++batch.turns.posted % (kBatch + 1)) {
    while (!batch.turns.may_read()) continue;
    if (turn < kBatch) stamps[turn] = turn == 0 ? stamp_of_a_datagram(loop) : utc_now();
    for (std::size_t i = 0; turn == kBatch && i < bridges.size(); ++i)
      bridges[i].from_kernel(stamps.data(), kBatch, batch.readings[i].data());
  }
}

std::atomic<bool> tally_wanted = true;

[[noreturn]] void judge(Batch& batch) {
  constexpr Nanos kSpacing = std::chrono::microseconds{20};
  static_cast<void>(std::signal(SIGUSR1, [](int) { tally_wanted = true; }));
  const auto truth = [] { return read_clock(CLOCK_MONOTONIC_RAW); };
  std::array<Tally, kLimitsPpm.size()> tallies;
  std::array<Nanos, kBatch + 1> before{};
  std::array<Nanos, kBatch + 1> after{};
  Nanos paired{};
  for (std::size_t turn = 0;; std::this_thread::yield()) {
    if (tally_wanted.exchange(false))
      std::cout << nlohmann::json(std::exchange(tallies, {})) << '\n' << std::flush;
    if (batch.turns.is_free()) continue;
    const Nanos seen = after[turn] = truth();
    for (std::size_t i = 0; turn == kBatch && i < kBatch; ++i) {
      for (std::size_t limit = 0; limit < tallies.size(); ++limit)
        tallies[limit].take(before[i], batch.stamps[i], batch.readings[limit][i], after[i], seen - paired);
    }
    if (turn == kBatch) paired = before[turn];
    while (truth() < seen + kSpacing) continue;
    turn = (turn + 1) % (kBatch + 1);
    before[turn] = truth();
    ++batch.turns.judged;
  }
}

}  // namespace
}  // namespace cotime

int main(int argc, char** argv) {
  using namespace cotime;
  return exit_code_of("bridge-probe", [&]() -> int {
    if (argc != 3) throw BadInput("usage: bridge-probe stamp|judge FILE");
    const platform::Mapping shared{argv[2], platform::Access::kWrite, sizeof(Batch),
                                   regions::region_offset(argv[2])};
    if (std::string_view(argv[1]) == "stamp") stamp(shared.as<Batch>());
    judge(shared.as<Batch>());
  });
}
