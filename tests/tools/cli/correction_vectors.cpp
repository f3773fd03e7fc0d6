// correction_vectors FILE: a capture of four exchanges whose correction fields are 1 us, -1 us, 0.5 ns and 30
// s.
#include "common/base/errors.h"
#include "protocol/ptp/message.h"
#include "tools/cli/pcap_file.h"

namespace {

int write_vectors(const char* file) {
  using namespace cotime;
  using enum ptp::MessageType;
  using namespace std::chrono_literals;

  nlohmann::json exchanges;
  for (const ptp::Correction correction : {ptp::Correction::of(1us), ptp::Correction::of(-1us),
                                           ptp::Correction{32768}, ptp::Correction::of(30s)}) {
    nlohmann::json messages;
    for (const ptp::MessageType type : {kDelayReq, kSync, kFollowUp, kDelayResp}) {
      const ptp::Message message{
          .type = type, .correction = correction, .timestamp = host_time(4'400'000'000'999'999'999)};
      messages.push_back(ptp::encode(message, 0).bytes);
    }
    exchanges.push_back({{"path", "ring"}, {"messages", messages}, {"asked_ns", 1}, {"answered_ns", 2}});
  }
  cli::PcapFile(file).append(exchanges);
  return kExitFine;
}

}  // namespace

int main(int argc, char** argv) {
  if (argc != 2) return cotime::kExitBadInput;
  return cotime::exit_code_of("correction_vectors", [&] { return write_vectors(argv[1]); });
}
