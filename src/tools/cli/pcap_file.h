// Writes exchanges as PTP over Ethernet, which any packet analyser can decode.
#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <nlohmann/json.hpp>
#include <span>

struct pcap;
struct pcap_dumper;

namespace cotime::cli {

class PcapFile {
 public:
  // "-" is stdout.
  explicit PcapFile(const std::filesystem::path& path);

  // Takes the exchanges of one reply to the control command "capture", and flushes them.
  void append(const nlohmann::json& exchanges);

 private:
  void append_frame(std::span<const std::uint8_t> message, std::uint8_t sender, std::int64_t time_ns);

  std::filesystem::path path_;
  std::unique_ptr<pcap, void (*)(pcap*)> format_;
  std::unique_ptr<pcap_dumper, void (*)(pcap_dumper*)> dumper_;
};

}  // namespace cotime::cli
