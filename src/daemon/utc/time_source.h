// Asks the host's time daemon what it follows. All of it is that program's word, and none of it is proved.
#pragma once

#include <cstdint>
#include <memory>
#include <string>

#include "daemon/utc/source_chain.h"
#include "protocol/transport/checksummed.h"

namespace cotime::host {

// Where to ask. With both programs, it is whichever is there.
struct SourceAddresses {
  std::string ptp4l;
  std::uint16_t chronyd_port = 0;
  // Whoever may write to ptp4l's socket may also change its settings. So the packaged daemon may not, and a
  // deputy at this socket asks for it. The same holds for chronyd's socket, whose deputy has "-chronyd"
  // added.
  std::string deputy;

  // Of the setting time_source, where $COTIME_TIME_SOURCE takes the place of "auto". Throws BadInput.
  [[nodiscard]] static SourceAddresses of(const std::string& given);
};

using SourceAnswers = transport::Checksummed<SourceAnswer>;

// Starts a thread, unless there is nobody to ask. Nothing joins it, so a hung peer cannot hold up a stop.
void keep_asking(const SourceAddresses& addresses, const std::shared_ptr<SourceAnswers>& answers);

// Answers each datagram on `socket` with what a time daemon says. Of their content it reads one byte, which
// chooses among the known sockets.
[[noreturn]] void serve_as_deputy(const SourceAddresses& addresses, int socket);

}  // namespace cotime::host
