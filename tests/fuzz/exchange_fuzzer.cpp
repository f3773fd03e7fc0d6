// The message decoder, and an exchange that is fed damaged, repeated and reordered replies.
#include "fuzz/input.h"
#include "protocol/ptp/exchange.h"
#include "protocol/ptp/responder.h"

namespace cotime::fuzz {
namespace {

void decode_anything(std::span<const std::uint8_t> bytes) {
  const auto message = ptp::decode(bytes);
  if (!message) return;
  require(bytes.size() >= ptp::wire_size(message->type), "a message is whole");
  require(ns(message->timestamp) >= 0, "a timestamp is not negative");
  require(ptp::decode(ptp::encode(*message, 0).bytes) == message, "a decoded message can be sent on");
}

void run_exchange(Input& input) {
  constexpr std::uint64_t kNonce = 0x1234;
  constexpr ptp::Association kAssociation{.guest = {.clock = 5, .port = 1}, .timescale = 9};
  ptp::Exchange exchange{kAssociation, Path::kRing, 7, kNonce};
  exchange.sent_at(raw_time(100));
  const ptp::Message request = ptp::decode(exchange.request().bytes).value();
  const ptp::Message sync = ptp::sync_for({kAssociation.timescale, 1}, 3, host_time(2000));
  const std::array replies{
      sync, ptp::follow_up_for(sync, host_time(2100)),
      ptp::delay_resp_for(request, kAssociation.timescale, host_time(1000), host_time(2000))};

  while (input.more() && !exchange.complete()) {
    const Packet reply = input.mutated(ptp::encode(replies.at(input.choice(replies.size())), kNonce));
    decode_anything(reply.bytes);
    const bool accepted = !exchange.accept(reply, raw_time(900));
    require(!accepted || reply.nonce == kNonce, "only this exchange's replies are accepted");
  }
  if (!exchange.complete()) return;
  const ptp::Sample sample = exchange.sample();
  require(ns(sample.t1) >= 0 && ns(sample.t4) >= 0, "a sample's times are not negative");
  require(sample.t3 == raw_time(100) && sample.t2 == raw_time(900),
          "replies cannot change the guest's stamps");
}

}  // namespace
}  // namespace cotime::fuzz

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  cotime::fuzz::decode_anything({data, size});
  cotime::fuzz::Input input{data, size};
  cotime::fuzz::run_exchange(input);
  return 0;
}
