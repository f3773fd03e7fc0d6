#include <sys/socket.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <condition_variable>
#include <future>
#include <limits>
#include <list>
#include <map>
#include <mutex>
#include <optional>
#include <thread>

#include "control/control.h"
#include "control/wire.h"

namespace cotime::control {
namespace {

using nlohmann::json;
namespace fs = std::filesystem;

// Counted apart for owners and for others, so that others cannot lock an owner out.
constexpr std::ptrdiff_t kMaxConnections = 64;
constexpr std::chrono::seconds kPatience{5};        // For a client to send its request, or to take its reply.
constexpr std::chrono::milliseconds kStartUp{500};  // For the agent to add its commands.

bool is_owner(int socket) {
  ucred peer{};
  socklen_t size = sizeof peer;
  return ::getsockopt(socket, SOL_SOCKET, SO_PEERCRED, &peer, &size) == 0 &&
         (peer.uid == 0 || peer.uid == ::geteuid());
}

ino_t inode_of(const fs::path& path) {
  struct stat facts{};
  return ::lstat(path.c_str(), &facts) == 0 ? facts.st_ino : 0;
}

json read_request(Protocol::iostream& stream) {
  std::array<char, kMaxRequestBytes + 1> line{};
  stream.expires_after(kPatience);
  stream.getline(line.data(), line.size());
  const bool whole = !stream.fail();
  if (!whole && !stream.eof()) {
    // A client that is cut off while it still writes would never read why.
    stream.clear();
    stream.ignore(std::numeric_limits<std::streamsize>::max(), '\n');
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
  explicit State(fs::path path) : path_(std::move(path)) { open(); }

  State(const State&) = delete;
  State& operator=(const State&) = delete;

  ~State() {
    if (in_place()) ::unlink(path_.c_str());
    stop_listening();
    for (const Connection& connection : connections_) ::shutdown(connection.socket, SHUT_RD);
  }

  // A bound socket keeps its inode in use, so no other file can have the same number.
  [[nodiscard]] bool in_place() const { return inode_of(path_) == inode_; }

  void open() {
    // Bound under a short name and then moved, so the socket appears listening and with its mode set.
    fs::create_directories(fs::absolute(path_).parent_path());
    const ShortName folder{fs::absolute(path_).parent_path()};
    const std::string draft = folder.str() + "/.sock-" + std::to_string(::gettid());
    fs::remove(draft);
    stop_listening();
    try {
      acceptor_ = Protocol::acceptor{io_, Protocol::endpoint{draft}};
    } catch (const boost::system::system_error& error) {
      inode_.reset();
      throw std::runtime_error("cannot listen at " + path_.string() + ": " + error.code().message());
    }
    fs::permissions(draft, static_cast<fs::perms>(0666));
    inode_ = inode_of(draft);
    fs::rename(draft, path_);
    listener_ = std::jthread([this](const std::stop_token& stop) { listen(stop); });
  }

  void add(const std::string& name, Handler handler, Allow allow) {
    const std::scoped_lock lock{mutex_};
    commands_[name] = std::make_shared<Registration>(Registration{std::move(handler), allow});
    changed_.notify_all();
  }

  void remove(const std::string& name) {
    std::unique_lock lock{mutex_};
    if (const auto removed = commands_.extract(name)) {
      changed_.wait(lock, [&] { return removed.mapped()->running == 0; });
    }
  }

 private:
  struct Registration {
    Handler handler;
    Allow allow;
    int running = 0;
  };

  struct Connection {
    Protocol::iostream stream;
    int socket = -1;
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
  bool make_room(bool owner) {
    const auto counts = [owner](const Connection& other) { return other.owner == owner && !other.evicted; };
    if (std::ranges::count_if(connections_, counts) < kMaxConnections) return true;
    const auto idle = std::ranges::find_if(
        connections_, [&](const Connection& other) { return counts(other) && !other.has_asked; });
    if (idle == connections_.end()) return false;
    idle->evicted = true;
    ::shutdown(idle->socket, SHUT_RD);
    return true;
  }

  void listen(const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      try {
        admit(acceptor_.accept());
      } catch (const std::exception&) {
        // Out of descriptors or threads, unless this is the stop.
        if (!stop.stop_requested()) std::this_thread::sleep_for(std::chrono::milliseconds{100});
      }
    }
  }

  void admit(Protocol::socket socket) {
    connections_.remove_if([](const Connection& connection) {
      return !connection.served.valid() ||
             connection.served.wait_for(std::chrono::seconds{0}) == std::future_status::ready;
    });
    const int descriptor = socket.native_handle();
    const bool owner = is_owner(descriptor);
    if (!make_room(owner)) return;
    Connection& connection = connections_.emplace_back();
    connection.stream.socket() = std::move(socket);
    connection.socket = descriptor;
    connection.owner = owner;
    connection.served = std::async(std::launch::async, [this, &connection] { serve(connection); });
  }

  void serve(Connection& connection) {
    json reply;
    try {
      const json request = read_request(connection.stream);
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

  json run(const json& request, bool owner) {
    const auto name = request.at("command").get<std::string>();
    std::unique_lock lock{mutex_};
    changed_.wait_until(lock, started_ + kStartUp, [&] { return commands_.contains(name); });
    const auto found = commands_.find(name);
    if (found == commands_.end()) throw std::runtime_error("the agent has no command \"" + name + '"');
    const std::shared_ptr<Registration> command = found->second;
    if (command->allow == Allow::kOwner && !owner) {
      throw std::runtime_error("permission denied: only root or the agent's user may do this");
    }

    std::packaged_task<json(const json&)> task{std::ref(command->handler)};
    ++command->running;
    lock.unlock();
    task(request);
    lock.lock();
    --command->running;
    changed_.notify_all();
    return task.get_future().get();
  }

  fs::path path_;
  std::optional<ino_t> inode_;
  std::chrono::steady_clock::time_point started_ = std::chrono::steady_clock::now();
  std::mutex mutex_;  // Guards the commands.
  std::condition_variable changed_;
  std::map<std::string, std::shared_ptr<Registration>> commands_;
  boost::asio::io_context io_;
  Protocol::acceptor acceptor_{io_};
  std::list<Connection> connections_;  // The listener's alone, until it has stopped.
  std::jthread listener_;
};

Server::Server(const fs::path& clock) : state_(std::make_unique<State>(socket_path(clock))) {}

Server::~Server() = default;

void Server::add(const std::string& command, Handler handler, Allow allow) {
  state_->add(command, std::move(handler), allow);
}

bool Server::mend() {
  if (state_->in_place()) return false;
  state_->open();
  return true;
}

void Server::remove(const std::string& command) { state_->remove(command); }

}  // namespace cotime::control
