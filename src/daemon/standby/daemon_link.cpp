#include "daemon/standby/daemon_link.h"

#include <fcntl.h>

#include "common/base/errors.h"
#include "common/platform/socket_address.h"

namespace cotime::host {

// The socket is opened first, since its path may be too long for an address.
void DaemonLink::call() {
  const std::filesystem::path path = briefing_socket(regions_);
  const auto throw_unless_away = [&path] {
    if (errno != ENOENT && errno != ECONNREFUSED && errno != EAGAIN)
      throw_errno("cannot call the daemon at " + path.string());
  };
  const platform::Descriptor place{::open(path.c_str(), O_PATH | O_NOFOLLOW | O_CLOEXEC)};
  if (place.get() < 0) return throw_unless_away();
  const auto address = platform::SocketAddress::of(platform::path_of_descriptor(place.get()).data());
  if (!address) return;
  platform::Descriptor socket{::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0)};
  if (socket.get() < 0 || ::connect(socket.get(), address->get(), address->size()) != 0)
    return throw_unless_away();
  if (!is_trusted(socket)) throw BadInput("the daemon runs as another user");
  socket_ = std::move(socket);
}

void DaemonLink::hang_up() {
  socket_ = {};
  guests_.clear();
}

std::optional<Briefing> DaemonLink::follow() {
  if (!connected()) call();
  std::optional<Briefing> briefing;
  try {
    while (auto received = connected() ? receive_briefing(socket_) : std::nullopt) {
      switch (received->message.kind) {
        case BriefingMessage::Kind::kJoined:
          admit(std::move(*received));
          break;
        case BriefingMessage::Kind::kLeft:
          guests_.erase(received->message.serial);
          break;
        case BriefingMessage::Kind::kComplete:
          briefing = completed_by(received->message);
          std::erase_if(files_, [](const auto& file) { return file.second.expired(); });
      }
    }
  } catch (const std::system_error&) {
    hang_up();  // The daemon has ended. What it had said still holds.
  } catch (const BadInput&) {
    hang_up();
    throw;
  }
  return briefing;
}

void DaemonLink::admit(ReceivedBriefing joined) {
  const BriefingMessage& message = joined.message;
  std::weak_ptr<platform::Descriptor>& known = files_[platform::id_of(platform::facts_of(joined.file))];
  auto file = known.lock();
  if (!file) known = file = std::make_shared<platform::Descriptor>();
  *file = std::move(joined.file);
  guests_[message.serial] = {
      {message.get_text(), message.guest_id, static_cast<std::uint16_t>(message.port), ++admissions_},
      std::move(file)};
}

Briefing DaemonLink::completed_by(const BriefingMessage& message) const {
  Briefing briefing{message.terms, message.get_text(),
                    message.guest_id == 0 || message.guest_id == time_namespace()};
  for (const auto& [serial, guest] : guests_) briefing.guests.push_back(guest);
  return briefing;
}

}  // namespace cotime::host
