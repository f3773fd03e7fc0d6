#include "tools/cli/pcap_file.h"

#include <pcap/pcap.h>

#include <algorithm>
#include <ratio>
#include <vector>

#include "common/base/errors.h"
#include "protocol/ptp/message.h"

namespace cotime::cli {
namespace {

constexpr int kLongestFrame = 128;

// The last byte of the made-up source address. The messages themselves say nothing of the path.
constexpr std::uint8_t kHost = 0;
constexpr std::uint8_t kGuestByRing = 1;
constexpr std::uint8_t kGuestByLane = 2;

}  // namespace

PcapFile::PcapFile(const std::filesystem::path& path)
    : path_(path),
      format_(pcap_open_dead_with_tstamp_precision(DLT_EN10MB, kLongestFrame, PCAP_TSTAMP_PRECISION_NANO),
              pcap_close),
      dumper_(pcap_dump_open(format_.get(), path.c_str()), pcap_dump_close) {
  if (!dumper_) throw std::runtime_error(pcap_geterr(format_.get()));
}

void PcapFile::append(const nlohmann::json& exchanges) {
  for (const nlohmann::json& exchange : exchanges) {
    std::uint8_t sender = exchange.at("path") == "ring" ? kGuestByRing : kGuestByLane;
    for (const nlohmann::json& message : exchange.at("messages")) {
      append_frame(message.get<decltype(Packet::bytes)>(), sender,
                   exchange.at(sender == kHost ? "answered_ns" : "asked_ns"));
      sender = kHost;  // Only the first message is the guest's.
    }
  }
  if (pcap_dump_flush(dumper_.get()) != 0 || std::ferror(pcap_dump_file(dumper_.get())) != 0)
    throw_errno("cannot write " + path_.string());
}

void PcapFile::append_frame(std::span<const std::uint8_t> message, std::uint8_t sender,
                            std::int64_t time_ns) {
  // PTP's multicast address, a locally administered source, and PTP's EtherType.
  std::vector<std::uint8_t> frame{0x01, 0x1B, 0x19, 0, 0, 0, 0x02, 0, 0, 0, 0, sender, 0x88, 0xF7};
  const auto decoded = ptp::decode(message);
  std::ranges::copy(decoded ? message.first(ptp::wire_size(decoded->type)) : message,
                    std::back_inserter(frame));
  const auto size = static_cast<bpf_u_int32>(frame.size());
  // At this file's precision, tv_usec holds nanoseconds.
  const pcap_pkthdr header{.ts = {.tv_sec = time_ns / std::nano::den, .tv_usec = time_ns % std::nano::den},
                           .caplen = size,
                           .len = size};
  pcap_dump(reinterpret_cast<u_char*>(dumper_.get()), &header, frame.data());
}

}  // namespace cotime::cli
