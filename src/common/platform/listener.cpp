#include "common/platform/listener.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

#include "common/base/blocked_signals.h"
#include "common/base/errors.h"
#include "common/base/kernel_clocks.h"
#include "common/platform/held_folder.h"
#include "common/platform/socket_address.h"
#include "common/platform/stop_signal.h"

namespace cotime::platform {
namespace {

namespace fs = std::filesystem;
using std::chrono::steady_clock;

constexpr Nanos kRetry = std::chrono::milliseconds{10};  // After running out of descriptors or threads.

ino_t inode_of(const fs::path& path) {
  struct stat facts{};
  return ::lstat(path.c_str(), &facts) == 0 ? facts.st_ino : 0;
}

}  // namespace

class Listener::Thread {
 public:
  // It lasts as long as any listener does. A child of fork() needs its own.
  static std::shared_ptr<Thread> of_process() {
    static std::mutex mutex;
    static std::weak_ptr<Thread> last;
    const std::scoped_lock lock{mutex};
    auto thread = last.lock();
    if (!thread || thread->process_ != ::getpid()) last = thread = std::make_shared<Thread>();
    return thread;
  }

  Thread() {
    const BlockedSignals left_to_the_program;
    thread_ = std::jthread([this](const std::stop_token& stop) { run(stop); });
  }

  void add(Listener* listener) {
    const std::scoped_lock lock{mutex_};
    listeners_.push_back(listener);
    changed_.ring();
  }

  void remove(Listener* listener) {
    const std::scoped_lock lock{mutex_};
    std::erase(listeners_, listener);
    changed_.ring();
  }

 private:
  void run(const std::stop_token& stop) {
    const std::stop_callback wake{stop, [this] { changed_.ring(); }};
    for (std::vector<pollfd> sockets; !stop.stop_requested();) {
      const timespec rest = to_timespec(give_turns(sockets));
      sockets.push_back({.fd = changed_.descriptor(), .events = POLLIN});
      if (::ppoll(sockets.data(), sockets.size(), &rest, nullptr) < 0) std::this_thread::sleep_for(kRetry);
      if (sockets.back().revents != 0) changed_.silence();
    }
  }

  // Takes the last poll's results in `sockets`, and leaves what to poll next. Returns for how long.
  Nanos give_turns(std::vector<pollfd>& sockets) {
    const std::vector<pollfd> polled = std::exchange(sockets, {});
    const std::scoped_lock lock{mutex_};
    Nanos rest = std::chrono::days{1};
    for (Listener* const listener : listeners_) {
      const int socket = listener->socket_.get();
      const auto is_called = [socket](const pollfd& each) { return each.fd == socket && each.revents != 0; };
      auto& next = listener->next_turn_;
      if (next ? *next <= steady_clock::now() : std::ranges::any_of(polled, is_called))
        next = give_turn(*listener);
      if (next) {
        rest = std::clamp<Nanos>(*next - steady_clock::now(), Nanos::zero(), rest);
      } else {
        sockets.push_back({.fd = socket, .events = POLLIN});
      }
    }
    return rest;
  }

  static std::optional<steady_clock::time_point> give_turn(const Listener& listener) try {
    const std::optional<Nanos> pause = listener.turn_(listener);
    return pause ? std::optional{steady_clock::now() + *pause} : std::nullopt;
  } catch (const std::exception&) {
    return steady_clock::now() + kRetry;
  }

  pid_t process_ = ::getpid();
  std::mutex mutex_;
  std::vector<Listener*> listeners_;
  Doorbell changed_;
  std::jthread thread_;
};

Listener::Listener(const fs::path& path, mode_t mode, int backlog, Turn turn) try
    : path_(fs::absolute(path)), turn_(std::move(turn)) {
  // Bound under a short name and then moved, so it fits an address, and appears listening and with its mode.
  // The name is always the same, so that kills leave no litter.
  const HeldFolder held{path_.parent_path()};
  const auto folder = Descriptor::open(held.entry(path_).parent_path(), O_PATH | O_DIRECTORY);
  const std::string name = ".sock-" + std::to_string(hash_value(path_.filename()));
  const fs::path draft = held.entry(path_.parent_path() / name);
  auto address = SocketAddress::of(draft.native());
  if (!address) address = SocketAddress::of(path_of_descriptor(folder.get()).data() + ("/" + name));
  thread_ = Thread::of_process();
  ::unlink(draft.c_str());
  socket_ = Descriptor{::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0)};
  if (socket_.get() < 0 || !address || ::bind(socket_.get(), address->get(), address->size()) != 0)
    throw_errno(name);
  try {
    if (::listen(socket_.get(), backlog) != 0) throw_errno(name);
    set_socket_mode(draft, mode);
    inode_ = inode_of(draft);
    fs::rename(draft, held.entry(path_));
  } catch (const std::system_error&) {
    ::unlink(draft.c_str());
    throw;
  }
  thread_->add(this);
} catch (const std::system_error& error) {
  throw std::system_error(error.code(), "cannot listen at " + path.string());
}

// The thread's poll may hold the socket open for a moment more, and no caller must get in meanwhile.
Listener::~Listener() {
  thread_->remove(this);
  ::shutdown(socket_.get(), SHUT_RDWR);
}

std::optional<Caller> Listener::accept() const {
  Caller caller{Descriptor{::accept4(socket_.get(), nullptr, nullptr, SOCK_CLOEXEC)}};
  if (caller.socket.get() < 0 && errno == EAGAIN) return std::nullopt;
  if (caller.socket.get() < 0) throw_errno("cannot accept");
  socklen_t size = sizeof caller.peer;
  ::getsockopt(caller.socket.get(), SOL_SOCKET, SO_PEERCRED, &caller.peer, &size);
  return caller;
}

// A bound socket keeps its inode in use, so no other file can have the same number.
bool Listener::in_place() const { return inode_of(path_) == inode_; }

void Listener::withdraw() const try {
  const HeldFolder held{path_.parent_path()};
  if (inode_of(held.entry(path_)) == inode_) ::unlink(held.entry(path_).c_str());
} catch (const std::runtime_error&) {
  return;  // Its folder is gone.
}

}  // namespace cotime::platform
