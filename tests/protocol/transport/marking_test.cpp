#include "protocol/transport/marking.h"

#include <gtest/gtest.h>

#include <utility>

namespace cotime::transport {
namespace {

const records::Dated kDate{7, host_time(1)};

TEST(Marking, AMarkerThatIsOvertakenIsRaisedAgain) {
  records::HostStatus status{};
  bool overtaken = false;
  const Raised raised = raise_marker(status, [&] {
    if (!std::exchange(overtaken, true)) raise_marker(status, [] { return kDate; });
    return kDate;
  });
  EXPECT_TRUE(raised.dated);
  EXPECT_FALSE(status.signal().marking());
  EXPECT_EQ(status.dated_marker, status.signal().marker());
}

TEST(Marking, AGuestThatKeepsWritingOverItsSignalIsGivenUp) {
  records::HostStatus status{};
  const auto scribble = [&] {
    status.signal_word = records::Signal::kFresh;
    return kDate;
  };
  EXPECT_FALSE(raise_marker(status, scribble).dated);
}

}  // namespace
}  // namespace cotime::transport
