// Replies that Debian's chronyd does not give, or not on demand.
#include <gtest/gtest.h>

#include <boost/endian/conversion.hpp>

#include "daemon/utc/source_dialogues.h"

namespace cotime::utc::dialogue {
namespace {

// It follows its first source, and by `tracking` is exactly on time.
struct Chronyd final : host::Peer {
  bool send(std::span<const std::uint8_t> request) override {
    const std::uint8_t command = request[5];
    reply = {6, 2, 0, 0, 0, command, 0, static_cast<std::uint8_t>(command == 15 ? 3 : command - 28)};
    reply.resize(request.size());
    if (command == refused) reply[9] = 2;
    if (command != 15) return true;
    reply[55] = is_on_card ? 2 : 0;
    reply[59] = 1;
    boost::endian::store_big_u32(&reply[68], 15U << 25 | 1U);  // 2^-10 s
    return true;
  }

  bool receive(host::Datagram& datagram) override {
    datagram = reply;
    return true;
  }

  bool is_on_card = false;
  std::uint8_t refused = 0;
  host::Datagram reply;
};

TEST(ChronydsOffset, IsFromTheSelectedReferenceClockAlone) {
  Chronyd chronyd;
  EXPECT_EQ(ask_chronyd(chronyd).source.offset, Nanos{}) << "a server's last sample may be a delayed packet";
  chronyd.is_on_card = true;
  EXPECT_EQ(ask_chronyd(chronyd).source.offset, Nanos{976'563});
}

TEST(ChronydsRefusal, CountsAsAClosedPort) {
  Chronyd chronyd;
  for (const std::uint8_t command : {15, 33}) {
    chronyd.refused = command;
    EXPECT_EQ(ask_chronyd(chronyd).source.state, records::SourceState::kUnreachable);
  }
  chronyd.refused = 34;
  EXPECT_EQ(ask_chronyd(chronyd).source.state, records::SourceState::kFollowing) << "it can do without those";
}

}  // namespace
}  // namespace cotime::utc::dialogue
