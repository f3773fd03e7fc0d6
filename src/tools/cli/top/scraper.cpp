#include "tools/cli/top/scraper.h"

#include <fmt/format.h>
#include <sys/resource.h>
#include <zlib.h>

#include <condition_variable>
#include <mutex>
#include <regex>
#include <utility>  // Boost 1.74's Asio needs it first.

#include <boost/asio/connect.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>

#include "common/base/errors.h"
#include "tools/cli/text.h"
#include "tools/cli/top/exposition.h"

namespace cotime::top {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using asio::ip::tcp;
using boost::system::error_code;

constexpr std::size_t kMostBytes = std::size_t{64} << 20;  // Four times the metrics of the fullest host.

struct Target {
  std::string address;  // As it was typed.
  std::string host;
  std::string port;
};

struct Reply {
  std::size_t index = 0;
  std::string problem;
  std::string body;
  bool gzipped = false;
};

Target target_of(const std::string& address) {
  constexpr std::size_t kLongest = 300;
  constexpr int kLastPort = 65535;
  static const std::regex form(
      R"((?:([\w.-]+)|\[([[:xdigit:]:.]+)\])(?::([1-9]\d{0,4}))?|([[:xdigit:].]*:[[:xdigit:].]*:[[:xdigit:]:.]*))");
  std::smatch parts;
  if (address.size() > kLongest || !std::regex_match(address, parts, form) ||
      (parts[3].matched && std::stoi(parts[3]) > kLastPort))
    throw BadInput(
        fmt::format("{:?} is not HOST[:PORT], such as 10.0.0.5 or north:9788", address.substr(0, kLongest)));
  return {address, parts.str(1) + parts.str(2) + parts.str(4), parts[3].matched ? parts.str(3) : "9788"};
}

std::string gunzipped(std::string packed) {
  constexpr int kGzipFormat = MAX_WBITS + 16;
  z_stream stream{};
  if (::inflateInit2(&stream, kGzipFormat) != Z_OK) throw std::bad_alloc();
  const std::unique_ptr<z_stream, decltype(&::inflateEnd)> ending(&stream, ::inflateEnd);
  stream.next_in = reinterpret_cast<Bytef*>(packed.data());
  stream.avail_in = static_cast<uInt>(packed.size());
  std::string text;
  for (int result = Z_OK; result != Z_STREAM_END;) {
    if (result != Z_OK) throw BadInput("damaged reply");
    if (stream.total_out >= kMostBytes) throw BadInput("reply is over 64 MiB");
    text.resize(std::min(2 * text.size() + 16 * packed.size(), kMostBytes));
    stream.next_out = reinterpret_cast<Bytef*>(text.data()) + stream.total_out;
    stream.avail_out = static_cast<uInt>(text.size() - stream.total_out);
    result = ::inflate(&stream, Z_NO_FLUSH);
  }
  text.resize(stream.total_out);
  return text;
}

Host host_of(Reply reply) try {
  if (!reply.problem.empty()) return {.problem = reply.problem};
  return host_of_metrics(reply.gzipped ? gunzipped(std::move(reply.body)) : std::move(reply.body));
} catch (const BadInput& error) {
  return {.problem = error.what()};
}

std::string words_for(error_code error) {
  // Asio says so when this machine has no socket to give. A scrape that was cancelled is already over.
  if (error == asio::error::operation_aborted) return "cannot open a socket";
  if (error == http::error::body_limit) return "reply is over 64 MiB";
  if (error == http::error::end_of_stream || error == http::error::partial_message) return "hung up";
  if (error.category() == error_code(http::error::bad_version).category()) return "reply is not HTTP";
  return error.message();
}

// Each host needs a socket, and the usual soft limit is 1,024.
void allow_all_descriptors() {
  rlimit limit{};
  if (::getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  limit.rlim_cur = limit.rlim_max;
  ::setrlimit(RLIMIT_NOFILE, &limit);
}

}  // namespace

struct Scraper::Shared {
  std::vector<Target> targets;
  Nanos timeout{};
  asio::io_context io{1};
  std::mutex mutex;
  std::condition_variable arrived;
  std::vector<Reply> replies;
};

namespace {

// One request and its reply. It lives while any of its work is pending.
class Scrape : public std::enable_shared_from_this<Scrape> {
 public:
  Scrape(const std::shared_ptr<Scraper::Shared>& shared, std::size_t index)
      : shared_(shared),
        index_(index),
        target_(shared->targets[index]),
        socket_(shared->io),
        timer_(shared->io) {}

  void run() {
    timer_.expires_after(shared_->timeout);
    timer_.async_wait([self = shared_from_this()](error_code) {
      self->finish({.problem = "no answer in " + cli::span_text(self->shared_->timeout.count())});
    });
    error_code is_a_name;
    static_cast<void>(asio::ip::make_address(target_.host, is_a_name));
    if (!is_a_name) return look_up();
    // Asio's own look-ups share one thread, where a name that hangs would hold up the others, and the exit.
    try {
      std::thread([self = shared_from_this()] { self->look_up(); }).detach();
    } catch (const std::system_error& error) {
      finish({.problem = error.code().message()});
    }
  }

 private:
  // For any thread.
  void look_up() {
    error_code error;
    const auto found =
        tcp::resolver(shared_->io).resolve(target_.host, target_.port, tcp::resolver::numeric_service, error);
    asio::post(shared_->io, [self = shared_from_this(), error, found] {
      if (error) return self->finish({.problem = "name not found"});
      if (!self->is_over_) asio::async_connect(self->socket_, found, Then{self, &Scrape::send});
    });
  }

  // Goes on to the next step, unless this one has failed.
  struct Then {
    std::shared_ptr<Scrape> self;
    void (Scrape::*next)();

    void operator()(error_code error, const auto& /*result*/) const {
      if (error) return self->finish({.problem = words_for(error)});
      std::invoke(next, self);
    }
  };

  void send() {
    request_.set(http::field::host, target_.address);
    request_.set(http::field::accept_encoding, "gzip");
    request_.keep_alive(false);
    http::async_write(socket_, request_, Then{shared_from_this(), &Scrape::receive});
  }

  void receive() {
    parser_.body_limit(kMostBytes);
    buffer_.reserve(std::size_t{1} << 16);  // Beast otherwise reads 512 bytes at a time.
    http::async_read(socket_, buffer_, parser_, Then{shared_from_this(), &Scrape::deliver});
  }

  void deliver() {
    auto& response = parser_.get();
    if (response.result() != http::status::ok)
      return finish({.problem = fmt::format("HTTP status {}", response.result_int())});
    finish(
        {.body = std::move(response.body()), .gzipped = response[http::field::content_encoding] == "gzip"});
  }

  void finish(Reply reply) {
    if (std::exchange(is_over_, true)) return;
    timer_.cancel();
    error_code ignored;
    ignored = socket_.close(ignored);
    reply.index = index_;
    const std::scoped_lock lock(shared_->mutex);
    shared_->replies.push_back(std::move(reply));
    shared_->arrived.notify_one();
  }

  // A look-up that hangs may outlive the scraper. Work that is pending then keeps all this until the exit.
  std::shared_ptr<Scraper::Shared> shared_;
  std::size_t index_;
  const Target& target_;
  tcp::socket socket_;
  asio::steady_timer timer_;
  http::request<http::empty_body> request_{http::verb::get, "/metrics", 11};
  boost::beast::flat_buffer buffer_{kMostBytes};
  http::response_parser<http::string_body> parser_;
  bool is_over_ = false;
};

}  // namespace

Scraper::Scraper(const std::vector<std::string>& addresses, Nanos timeout)
    : shared_(std::make_shared<Shared>()), under_way_(addresses.size()) {
  shared_->timeout = timeout;
  for (const std::string& address : addresses) {
    shared_->targets.push_back(target_of(address));
    hosts_.push_back({.name = address, .awaited = true});
  }
  allow_all_descriptors();
  thread_ = std::thread([&io = shared_->io] {
    const auto keeps_it_running = asio::make_work_guard(io);
    io.run();
  });
}

Scraper::~Scraper() {
  shared_->io.stop();
  thread_.join();
}

void Scraper::start() {
  for (std::size_t i = 0; i < hosts_.size(); ++i) {
    if (under_way_[i]) continue;
    under_way_[i] = true;
    asio::post(shared_->io, [scrape = std::make_shared<Scrape>(shared_, i)] { scrape->run(); });
  }
}

bool Scraper::collect() {
  std::unique_lock lock(shared_->mutex);
  std::vector<Reply> replies = std::exchange(shared_->replies, {});
  lock.unlock();
  for (Reply& reply : replies) {
    const std::size_t index = reply.index;
    under_way_[index] = false;
    hosts_[index] = host_of(std::move(reply));
    hosts_[index].name = shared_->targets[index].address;
  }
  return !replies.empty();
}

void Scraper::wait_for_all() {
  while (std::ranges::count(under_way_, true) > 0) {
    std::unique_lock lock(shared_->mutex);
    shared_->arrived.wait(lock, [&] { return !shared_->replies.empty(); });
    lock.unlock();
    collect();
  }
}

}  // namespace cotime::top
