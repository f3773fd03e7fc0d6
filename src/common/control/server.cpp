#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <deque>
#include <future>
#include <list>
#include <map>
#include <optional>

#include "common/control/control.h"
#include "common/control/wire.h"
#include "common/platform/held_folder.h"
#include "common/platform/listener.h"

namespace cotime::control {
namespace {

using nlohmann::json;
using platform::Caller;
namespace fs = std::filesystem;

// Counted apart for owners and for others, so that others cannot lock an owner out. One of the others
// may have half.
constexpr std::ptrdiff_t kMaxConnections = 64;
constexpr std::chrono::seconds kPatience{5};  // For a client to send its request, or to take its reply.
// Between two connections of other users. It caps the work that they can ask of the agent, whose weight is
// far above theirs, and which may be running at a real-time priority.
constexpr std::chrono::milliseconds kOthersSpacing{4};
// Other users take turns, so their connections are fetched from the kernel's one queue and sorted. Past
// kMaxWaiting, the user with the most loses the newest.
constexpr int kFetchedPerTurn = 16;
constexpr std::size_t kMaxWaiting = 128;

bool is_owner(uid_t user) { return user == 0 || user == ::geteuid(); }

class WaitingRoom {
 public:
  [[nodiscard]] bool empty() const { return by_user_.empty(); }

  void add(Caller caller) {
    auto& queue = by_user_[caller.peer.uid];
    queue.push_back(std::move(caller));
    if (++count_ <= kMaxWaiting) return;
    const auto most =
        std::ranges::max_element(by_user_, {}, [](const auto& each) { return each.second.size(); });
    most->second.pop_back();
    leave(most);
  }

  // The oldest connection of the user after the last one.
  Caller next() {
    auto found = by_user_.upper_bound(last_);
    if (found == by_user_.end()) found = by_user_.begin();
    last_ = found->first;
    Caller caller = std::move(found->second.front());
    found->second.pop_front();
    leave(found);
    return caller;
  }

 private:
  using Queues = std::map<uid_t, std::deque<Caller>>;

  void leave(Queues::iterator queue) {
    --count_;
    if (queue->second.empty()) by_user_.erase(queue);
  }

  Queues by_user_;
  std::size_t count_ = 0;
  uid_t last_ = 0;
};

json read_request(Protocol::iostream& stream, bool owner) {
  std::array<char, kMaxRequestBytes + 1> line{};
  stream.expires_after(kPatience);
  stream.getline(line.data(), line.size());
  const bool whole = !stream.fail();
  if (owner && !whole && !stream.eof()) {
    // A client that is cut off while it still writes may never read why.
    constexpr std::streamsize kMostSkipped = 1 << 20;
    stream.clear();
    stream.ignore(kMostSkipped, '\n');
  }
  json request = json::parse(line.data(), nullptr, false);
  if (!whole || !request.contains("command") || !request.at("command").is_string()) {
    throw BadInput("a request is one line of JSON with a \"command\", of at most " +
                   std::to_string(kMaxRequestBytes) + " bytes");
  }
  return request;
}

}  // namespace

class Server::State {
 public:
  State(fs::path path, mode_t mode, Commands& commands)
      : path_(std::move(path)), mode_(mode), commands_(commands) {
    open();
  }

  State(const State&) = delete;
  State& operator=(const State&) = delete;

  ~State() {
    commands_.ending = true;
    if (listener_) listener_->withdraw();
    listener_.reset();
    for (const Connection& connection : connections_) ::shutdown(connection.socket, SHUT_RD);
  }

  [[nodiscard]] bool in_place() const { return listener_ && listener_->in_place(); }

  [[nodiscard]] int calls() const { return listener_ ? listener_->descriptor() : -1; }

  void open() {
    platform::create_folders(path_.parent_path());
    // The kernel's queue is short, so that a flood is soon got through.
    listener_.emplace(path_, mode_, kMaxWaiting,
                      [this](const platform::Listener& listener) { return take_a_turn(listener); });
  }

 private:
  struct Connection {
    Protocol::iostream stream;
    int socket = -1;
    uid_t user = 0;
    bool owner = false;
    std::atomic<bool> has_asked = false;
    bool evicted = false;
    std::future<void> served;  // Last, so that it is waited for first.
  };

  // The client that has been silent the longest makes way. False if all are being answered.
  template <class Counts>
  bool make_room(std::ptrdiff_t limit, Counts is_alike) {
    const auto counts = [&](const Connection& other) { return is_alike(other) && !other.evicted; };
    if (std::ranges::count_if(connections_, counts) < limit) return true;
    const auto idle = std::ranges::find_if(
        connections_, [&](const Connection& other) { return counts(other) && !other.has_asked; });
    if (idle == connections_.end()) return false;
    idle->evicted = true;
    ::shutdown(idle->socket, SHUT_RD);
    return true;
  }

  std::optional<Nanos> take_a_turn(const platform::Listener& listener) try {
    int fetched = 0;
    for (; fetched < kFetchedPerTurn; ++fetched) {
      std::optional<Caller> caller = listener.accept();
      if (!caller) break;
      if (is_owner(caller->peer.uid)) {
        admit(std::move(*caller));
        return Nanos::zero();
      }
      waiting_.add(std::move(*caller));
    }
    if (waiting_.empty()) return std::nullopt;
    admit(waiting_.next());
    return kOthersSpacing * (fetched < kFetchedPerTurn ? 1 : 3);  // Fetching is work too.
  } catch (const std::exception&) {
    waiting_ = {};  // It is short of descriptors or threads.
    throw;
  }

  void admit(Caller caller) {
    connections_.remove_if([](const Connection& connection) {
      return !connection.served.valid() ||
             connection.served.wait_for(std::chrono::seconds{0}) == std::future_status::ready;
    });
    const uid_t user = caller.peer.uid;
    const bool owner = is_owner(user);
    if (!owner &&
        !make_room(kMaxConnections / 2, [&](const Connection& other) { return other.user == user; }))
      return;
    if (!make_room(kMaxConnections, [&](const Connection& other) { return other.owner == owner; })) return;
    Connection& connection = connections_.emplace_back();
    connection.stream.socket().assign(Protocol{}, caller.socket.get());
    connection.socket = caller.socket.release();
    connection.user = user;
    connection.owner = owner;
    connection.served = std::async(std::launch::async, [this, &connection] { serve(connection); });
  }

  void serve(Connection& connection) {
    json reply;
    try {
      const json request = read_request(connection.stream, connection.owner);
      connection.has_asked = true;
      reply = {{"result", run(request, connection.owner)}};
    } catch (const std::exception& error) {
      reply = {{"error", error.what()}, {"bad_input", dynamic_cast<const BadInput*>(&error) != nullptr}};
    }
    connection.stream.clear();
    connection.stream.expires_after(kPatience);
    send(connection.stream, reply);
    ::shutdown(connection.socket, SHUT_RDWR);
  }

  [[nodiscard]] json run(const json& request, bool owner) const {
    const auto name = request.at("command").get<std::string>();
    const auto found = commands_.by_name.find(name);
    if (found == commands_.by_name.end())
      throw std::runtime_error("the agent has no command \"" + name + '"');
    if (found->second.allow == Allow::kOwner && !owner) {
      throw std::runtime_error("permission denied: only root or the agent's user may do this");
    }
    return found->second.handler(request);
  }

  fs::path path_;
  mode_t mode_;
  Commands& commands_;
  std::list<Connection> connections_;  // These two are the listener's alone, until it has stopped.
  WaitingRoom waiting_;
  std::optional<platform::Listener> listener_;
};

Server::Server(const fs::path& clock, Commands& commands)
    : sockets_{std::make_unique<State>(owners_socket_path(clock), 0600, commands),
               std::make_unique<State>(socket_path(clock), 0666, commands)} {}

Server::~Server() = default;

int Server::owners_calls() const { return sockets_.front()->calls(); }

bool Server::mend() {
  bool mended = false;
  for (const auto& socket : sockets_) {
    if (socket->in_place()) continue;
    socket->open();
    mended = true;
  }
  return mended;
}

}  // namespace cotime::control
