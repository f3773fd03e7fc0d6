// Asks a ptp4l what it follows: at its own socket, else through the deputy, else at its read-only socket.
//
// The read-only socket comes last because every ptp4l of a host has the same one by default, so it may belong
// to another. Only linuxptp 4 has it.
#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "daemon/utc/source_dialogues.h"

namespace cotime::host {

constexpr const char* kUsualPtp4lSocket = "/run/ptp4l";

// 0 is the ptp4l that the setting names. From 1 on, they are the ones that timemaster runs.
using Ptp4lNumber = std::uint8_t;
constexpr Ptp4lNumber kUsualPtp4l = 0;

class Ptp4lAsker {
 public:
  // `deputy` is empty if there is none.
  Ptp4lAsker(std::string usual_socket, std::string deputy)
      : usual_socket_(std::move(usual_socket)), deputy_(std::move(deputy)) {}

  [[nodiscard]] bool is_usual_one_there() const;
  [[nodiscard]] PtpAnswer ask(Ptp4lNumber number);

 private:
  // What has been learned of one ptp4l.
  struct Line {
    PtpDomain domain;
    std::string reply_path;
    bool tries_path = false;  // In the next search.
    SyncWatch syncs;

    [[nodiscard]] PtpReport report_from(const std::string& socket);
  };

  struct Sockets {
    std::string full;
    std::string read_only;
  };

  [[nodiscard]] Sockets sockets_of(Ptp4lNumber number) const;

  std::string usual_socket_;
  std::string deputy_;
  std::map<Ptp4lNumber, Line> lines_;
};

}  // namespace cotime::host
