// Any replies from ptp4l or chronyd: damaged, cut short, repeated or missing.
#include "daemon/utc/source_dialogues.h"
#include "fuzz/input.h"

namespace cotime::fuzz {
namespace {

using records::SourceState;

// Left alone, it says that it follows a source.
class TimeDaemon final : public host::Peer {
 public:
  explicit TimeDaemon(Input& input) : input_(input) {}

  bool send(std::span<const std::uint8_t> request) override {
    Reply& reply = replies_.emplace_back();
    std::ranges::copy(request, reply.begin());
    if (request[0] == 6) {
      reply[1] = 2;
      reply[7] = request[5] == 15 ? 3 : request[5] - 28;
      reply[59] = 1;
    } else {
      reply[46] = 2;
      reply[64] = 9;
    }
    return true;
  }

  bool receive(host::Datagram& datagram) override {
    require(++asked_ <= 300, "a dialogue ends");
    if (next_ >= replies_.size()) return false;
    const Reply reply = input_.mutated(replies_[next_]);
    const int cut = input_.ConsumeBool() ? input_.choice(sizeof reply + 1) : 0;
    const int step = (1 + input_.choice(3)) % 3;
    datagram = host::Datagram(reply.begin(), reply.end() - cut);  // With no room behind it.
    harmed |= reply != replies_[next_] || cut != 0 || step != 1;
    gave_scrap |= datagram.size() < 10;
    next_ += step;
    return true;
  }

  bool harmed = false;
  bool gave_scrap = false;

 private:
  using Reply = std::array<std::uint8_t, 104>;

  Input& input_;
  std::vector<Reply> replies_;
  std::size_t next_ = 0;
  int asked_ = 0;
};

}  // namespace
}  // namespace cotime::fuzz

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace cotime;
  using namespace cotime::fuzz;
  Input input{data, size};
  host::PtpDomain domain;
  if (TimeDaemon searched{input}; input.ConsumeBool())
    require(find_ptp_domain(searched, domain) || searched.harmed, "a sound reply gives the domain");
  TimeDaemon peer{input};
  const host::PtpReport report =
      input.ConsumeBool() ? ask_ptp4l(peer, domain) : host::PtpReport{ask_chronyd(peer).source};
  const records::TimeSource& source = report.source;
  const bool following = source.state == SourceState::kFollowing;
  require(following || peer.harmed, "sound replies are understood");
  require(source.state == SourceState::kBadReply || !peer.gave_scrap, "a scrap is a bad reply");
  require(source.state != SourceState::kUnknown, "every dialogue has a verdict");
  require(following || report.only_measures ||
              (source.id == 0 && source.clock_class == 0 && source.offset == Nanos{}),
          "only a source that is followed or measured is named");
  return 0;
}
