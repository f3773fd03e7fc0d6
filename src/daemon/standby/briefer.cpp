#include "daemon/standby/briefer.h"

#include <poll.h>

namespace cotime::host {
namespace {

using Kind = BriefingMessage::Kind;

// Between two polls for news. A guest that has just joined needs longer than this to be SYNCED.
constexpr Nanos kBriefingPeriod = std::chrono::milliseconds{25};

// After the socket has filled up, while the standby is emptying it.
constexpr Nanos kBriefingPause = std::chrono::milliseconds{1};

bool has_hung_up(const platform::Descriptor& socket) {
  pollfd other_end{.fd = socket.get()};
  return ::poll(&other_end, 1, 0) > 0;
}

}  // namespace

Briefer::Briefer(const Options& options, const Reference& reference, const RegionFolder& folder)
    : options_(options), reference_(reference) {
  follow(folder);
  tick();
}

void Briefer::follow(const RegionFolder& folder) {
  Guests guests;
  for (const Member& member : folder.port_table().members) {
    if (auto file = folder.holders().descriptor_of(member))
      guests.emplace_hint(guests.end(), member.serial,
                          Guest{member.name, member.guest_id, member.port, std::move(file)});
  }
  auto next = std::make_shared<const Guests>(std::move(guests));
  const std::scoped_lock lock{mutex_};
  guests_.swap(next);
}

void Briefer::tick() {
  {
    const std::scoped_lock lock{mutex_};
    terms_ = {reference_.news().terms, reference_.timescale(), options_.steering_limit_ppm};
  }
  if (listener_ && listener_->in_place()) return;
  // A new listener gets no turn until it is called, so the standby must call again.
  listener_.reset();
  standby_.reset();
  const auto listen = [this] {
    listener_.emplace(briefing_socket(options_.regions), 0600, 4,
                      [this](const platform::Listener& listener) { return take_turn(listener); });
  };
  refusal_.attempt(listen, "no standby can be briefed: ");
}

std::optional<Nanos> Briefer::take_turn(const platform::Listener& listener) {
  while (auto caller = listener.accept()) {
    if (is_trusted(caller->socket)) standby_ = Told{std::move(caller->socket)};
  }
  if (standby_ && has_hung_up(standby_->socket)) standby_.reset();
  if (!standby_) return std::nullopt;

  std::unique_lock lock{mutex_};
  const auto guests = guests_;
  const Terms terms = terms_;
  lock.unlock();
  const std::size_t before = standby_->serials.size();
  const bool finished = tell(*standby_, guests, terms);
  return finished || standby_->serials.size() == before ? kBriefingPeriod : kBriefingPause;
}

// False if the socket has filled up. It goes on from there at the next call.
bool Briefer::tell(Told& told, const std::shared_ptr<const Guests>& guests, const Terms& terms) const {
  if (told.guests.lock() == guests && told.terms == terms) return true;
  for (auto serial = told.serials.begin(); serial != told.serials.end();) {
    if (guests->contains(*serial)) {
      ++serial;
      continue;
    }
    if (!send_briefing(told.socket, {.kind = Kind::kLeft, .serial = *serial})) return false;
    serial = told.serials.erase(serial);
  }
  for (const auto& [serial, guest] : *guests) {
    if (told.serials.contains(serial)) continue;
    BriefingMessage joined{.kind = Kind::kJoined, .serial = serial, .guest_id = guest.id, .port = guest.port};
    joined.set_text(guest.name);
    if (!send_briefing(told.socket, joined, guest.file->get())) return false;
    told.serials.insert(serial);
  }
  BriefingMessage complete{.kind = Kind::kComplete, .guest_id = time_namespace(), .terms = terms};
  complete.set_text(options_.reference);
  if (!send_briefing(told.socket, complete)) return false;
  told.guests = guests;
  told.terms = terms;
  return true;
}

}  // namespace cotime::host
