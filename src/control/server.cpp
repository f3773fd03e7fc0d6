#include <poll.h>
#include <sys/socket.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <deque>
#include <future>
#include <list>
#include <map>
#include <optional>
#include <thread>

#include "control/control.h"
#include "control/wire.h"
#include "platform/held_folder.h"

namespace cotime::control {
namespace {

using nlohmann::json;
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

uid_t user_of(int socket) {
  ucred peer{};
  socklen_t size = sizeof peer;
  return ::getsockopt(socket, SOL_SOCKET, SO_PEERCRED, &peer, &size) == 0 ? peer.uid : ~uid_t{0};
}

bool is_owner(uid_t user) { return user == 0 || user == ::geteuid(); }

class WaitingRoom {
 public:
  [[nodiscard]] bool empty() const { return by_user_.empty(); }

  void add(uid_t user, Protocol::socket socket) {
    by_user_[user].push_back(std::move(socket));
    if (++count_ <= kMaxWaiting) return;
    const auto most =
        std::ranges::max_element(by_user_, {}, [](const auto& each) { return each.second.size(); });
    most->second.pop_back();
    leave(most);
  }

  // The oldest connection of the user after the last one.
  std::pair<uid_t, Protocol::socket> next() {
    auto found = by_user_.upper_bound(last_);
    if (found == by_user_.end()) found = by_user_.begin();
    last_ = found->first;
    Protocol::socket socket = std::move(found->second.front());
    found->second.pop_front();
    leave(found);
    return {last_, std::move(socket)};
  }

 private:
  using Queues = std::map<uid_t, std::deque<Protocol::socket>>;

  void leave(Queues::iterator queue) {
    --count_;
    if (queue->second.empty()) by_user_.erase(queue);
  }

  Queues by_user_;
  std::size_t count_ = 0;
  uid_t last_ = 0;
};

ino_t inode_of(const fs::path& path) {
  struct stat facts{};
  return ::lstat(path.c_str(), &facts) == 0 ? facts.st_ino : 0;
}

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
  State(fs::path path, fs::perms mode, Commands& commands)
      : path_(std::move(path)), mode_(mode), commands_(commands) {
    open();
  }

  State(const State&) = delete;
  State& operator=(const State&) = delete;

  ~State() {
    commands_.ending = true;
    withdraw();
    stop_listening();
    for (const Connection& connection : connections_) ::shutdown(connection.socket, SHUT_RD);
  }

  // A bound socket keeps its inode in use, so no other file can have the same number.
  [[nodiscard]] bool in_place() const { return inode_of(path_) == inode_; }

  void open() {
    // Bound under a short name and then moved, so the socket appears listening and with its mode set.
    platform::create_folders(path_.parent_path());
    const platform::HeldFolder held{fs::absolute(path_).parent_path()};
    const ShortName folder{held.entry(fs::absolute(path_)).parent_path()};
    const std::string draft = folder.str() + "/.sock-" + std::to_string(::gettid());
    fs::remove(draft);
    stop_listening();
    try {
      acceptor_ = Protocol::acceptor{io_, Protocol::endpoint{draft}};
      acceptor_.listen(kMaxWaiting);  // So that a flood is soon got through.
    } catch (const boost::system::system_error& error) {
      inode_.reset();
      throw std::runtime_error("cannot listen at " + path_.string() + ": " + error.code().message());
    }
    platform::set_socket_mode(draft, static_cast<mode_t>(mode_));
    inode_ = inode_of(draft);
    fs::rename(draft, held.entry(path_));
    listener_ = std::jthread([this](const std::stop_token& stop) { listen(stop); });
  }

 private:
  void withdraw() const try {
    const platform::HeldFolder held{fs::absolute(path_).parent_path()};
    if (inode_of(held.entry(path_)) == inode_) ::unlink(held.entry(path_).c_str());
  } catch (const std::runtime_error&) {
    return;  // Its folder is gone.
  }

  struct Connection {
    Protocol::iostream stream;
    int socket = -1;
    uid_t user = 0;
    bool owner = false;
    std::atomic<bool> has_asked = false;
    bool evicted = false;
    std::future<void> served;  // Last, so that it is waited for first.
  };

  void stop_listening() {
    if (!listener_.joinable()) return;
    listener_.request_stop();
    ::shutdown(acceptor_.native_handle(), SHUT_RDWR);
    listener_.join();
  }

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

  [[nodiscard]] bool is_called() {
    pollfd acceptor{.fd = acceptor_.native_handle(), .events = POLLIN, .revents = 0};
    return ::poll(&acceptor, 1, 0) > 0;
  }

  void take_a_turn(WaitingRoom& waiting) {
    int fetched = 0;
    for (; waiting.empty() || (fetched < kFetchedPerTurn && is_called()); ++fetched) {
      Protocol::socket socket = acceptor_.accept();
      const uid_t user = user_of(socket.native_handle());
      if (is_owner(user)) return admit(user, std::move(socket));
      waiting.add(user, std::move(socket));
    }
    std::this_thread::sleep_until(others_turn_);
    // Fetching is work too.
    others_turn_ = std::chrono::steady_clock::now() + kOthersSpacing * (fetched < kFetchedPerTurn ? 1 : 3);
    auto [user, socket] = waiting.next();
    admit(user, std::move(socket));
  }

  void listen(const std::stop_token& stop) {
    for (WaitingRoom waiting; !stop.stop_requested();) {
      try {
        take_a_turn(waiting);
      } catch (const std::exception&) {
        // Out of descriptors or threads, unless this is the stop.
        waiting = {};
        if (!stop.stop_requested()) std::this_thread::sleep_for(std::chrono::milliseconds{100});
      }
    }
  }

  void admit(uid_t user, Protocol::socket socket) {
    connections_.remove_if([](const Connection& connection) {
      return !connection.served.valid() ||
             connection.served.wait_for(std::chrono::seconds{0}) == std::future_status::ready;
    });
    const int descriptor = socket.native_handle();
    const bool owner = is_owner(user);
    if (!owner &&
        !make_room(kMaxConnections / 2, [&](const Connection& other) { return other.user == user; }))
      return;
    if (!make_room(kMaxConnections, [&](const Connection& other) { return other.owner == owner; })) return;
    Connection& connection = connections_.emplace_back();
    connection.stream.socket() = std::move(socket);
    connection.socket = descriptor;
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
  fs::perms mode_;
  Commands& commands_;
  std::optional<ino_t> inode_;
  boost::asio::io_context io_;
  Protocol::acceptor acceptor_{io_};
  std::list<Connection> connections_;  // The listener's alone, until it has stopped.
  std::chrono::steady_clock::time_point others_turn_;
  std::jthread listener_;
};

Server::Server(const fs::path& clock, Commands& commands)
    : sockets_{std::make_unique<State>(owners_socket_path(clock), fs::perms{0600}, commands),
               std::make_unique<State>(socket_path(clock), fs::perms{0666}, commands)} {}

Server::~Server() = default;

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
