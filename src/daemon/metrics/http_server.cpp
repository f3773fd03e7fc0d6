#include "daemon/metrics/http_server.h"

#include <spdlog/spdlog.h>
#include <zlib.h>

#include <deque>
#include <thread>
#include <utility>  // Boost 1.74's Asio needs it first.

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/read_until.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/beast/core/tcp_stream.hpp>
#include <boost/beast/http.hpp>

#include "common/base/shortfalls.h"

namespace cotime::host {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using asio::ip::tcp;
using boost::system::error_code;

// Well within the usual limit of 1,024 descriptors, which the admission of guests needs too.
constexpr std::size_t kMostConnections = 128;
// No scrape has a body, so nothing after the header is read. The limit is on the buffer, since the parser's
// own does not count the fields that it has taken already.
constexpr std::uint32_t kMostHeaderBytes = 16384;
constexpr std::chrono::seconds kPatience{10};  // For a whole request and its reply.
constexpr std::chrono::seconds kRetry{1};

struct Connection {
  explicit Connection(tcp::socket socket) : stream(std::move(socket)) {}

  boost::beast::tcp_stream stream;
  std::string header;
  http::response<http::string_body> response;
};

std::string gzipped(std::string text) {
  constexpr int kGzipFormat = MAX_WBITS + 16;
  z_stream stream{};
  if (::deflateInit2(&stream, Z_BEST_SPEED, Z_DEFLATED, kGzipFormat, MAX_MEM_LEVEL, Z_DEFAULT_STRATEGY) !=
      Z_OK)
    throw std::bad_alloc();
  const std::unique_ptr<z_stream, decltype(&::deflateEnd)> ending(&stream, ::deflateEnd);
  std::string packed(::deflateBound(&stream, text.size()), '\0');
  stream.next_in = reinterpret_cast<Bytef*>(text.data());
  stream.avail_in = static_cast<uInt>(text.size());
  stream.next_out = reinterpret_cast<Bytef*>(packed.data());
  stream.avail_out = static_cast<uInt>(packed.size());
  ::deflate(&stream, Z_FINISH);  // With that much room, one call does it all.
  packed.resize(stream.total_out);
  return packed;
}

}  // namespace

class HttpServer::State {
 public:
  State(std::string host, std::string port, Resource page)
      : host_(std::move(host)), port_(std::move(port)), page_(std::move(page)) {}

  void run() {
    listen(true);
    while (!io_.stopped()) {
      try {
        io_.run();
      } catch (const std::exception& error) {  // It costs that connection, and not the daemon.
        spdlog::warn("a request for {} failed: {}", page_.path, error.what());
      }
    }
  }
  void stop() { io_.stop(); }

 private:
  template <class Work>
  void later(Work work) {
    retry_.expires_after(kRetry);
    retry_.async_wait([work](error_code) { work(); });
  }

  void listen(bool first) try {
    acceptor_ =
        tcp::acceptor{io_, tcp::resolver{io_}.resolve(host_, port_, tcp::resolver::passive)->endpoint()};
    spdlog::info("{} is served on port {} of {}", page_.path, port_, host_);
    note_shortfall(Shortfall::kMetrics, 0);
    accept();
  } catch (const boost::system::system_error& error) {
    if (first)
      spdlog::warn("no {} until {}:{} can be listened on ({}); time is served regardless", page_.path, host_,
                   port_, error.code().message());
    note_shortfall(Shortfall::kMetrics, kAlreadyLogged);
    later([this] { listen(false); });
  }

  void accept() {
    acceptor_.async_accept([this](error_code error, tcp::socket socket) {
      if (error) return later([this] { accept(); });
      accept();
      std::erase_if(connections_, [](const auto& connection) { return connection.expired(); });
      if (connections_.size() == kMostConnections) {
        connections_.front().lock()->stream.close();
        connections_.pop_front();
      }
      const auto connection = std::make_shared<Connection>(std::move(socket));
      connections_.push_back(connection);
      connection->stream.expires_after(kPatience);
      asio::async_read_until(
          connection->stream, asio::dynamic_buffer(connection->header, kMostHeaderBytes), "\r\n\r\n",
          [this, connection](error_code failure, std::size_t) { answer(connection, failure); });
    });
  }

  void answer(const std::shared_ptr<Connection>& connection, error_code failure) const {
    http::request_parser<http::empty_body> parser;
    parser.header_limit(kMostHeaderBytes);
    if (!failure) parser.put(asio::buffer(connection->header), failure);
    const auto& request = parser.get();
    const auto target = request.target();
    auto& response = connection->response;
    if (failure == asio::error::not_found) {
      response.result(http::status::request_header_fields_too_large);
    } else if (failure) {
      response.result(http::status::bad_request);
    } else if (target.substr(0, target.find('?')) != page_.path) {
      response.result(http::status::not_found);
    } else if (request.method() != http::verb::get) {
      response.result(http::status::method_not_allowed);
    } else {
      try {
        response.body() = page_.render();
        if (http::ext_list(request[http::field::accept_encoding]).exists("gzip")) {
          response.body() = gzipped(std::move(response.body()));
          response.set(http::field::content_encoding, "gzip");
        }
        response.set(http::field::content_type, page_.content_type);
      } catch (const std::exception& error) {
        response.result(http::status::internal_server_error);
        response.body() = error.what();
      }
    }
    response.keep_alive(false);
    response.prepare_payload();
    http::async_write(connection->stream, response, [connection](error_code, std::size_t) {});
  }

  std::string host_;
  std::string port_;
  Resource page_;
  asio::io_context io_{1};
  tcp::acceptor acceptor_{io_};
  asio::steady_timer retry_{io_};
  std::deque<std::weak_ptr<Connection>> connections_;  // Oldest first. Each lives while its I/O is pending.
};

HttpServer::HttpServer(std::string host, std::string port, Resource page)
    : state_(std::make_shared<State>(std::move(host), std::move(port), std::move(page))) {
  std::thread([state = state_] { state->run(); }).detach();
}

HttpServer::~HttpServer() { state_->stop(); }

}  // namespace cotime::host
