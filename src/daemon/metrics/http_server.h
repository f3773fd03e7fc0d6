// Serves one page over HTTP, from one thread that waits for no client. So idle connections cost a descriptor
// each and nothing else, and the oldest of them makes way when there are too many.
#pragma once

#include <functional>
#include <memory>
#include <string>

namespace cotime::host {

class HttpServer {
 public:
  struct Resource {
    std::string path;
    std::string content_type;
    std::function<std::string()> render;  // Called on the server's thread, for each request.
  };

  // Keeps trying to listen, since a predecessor may still hold the port.
  HttpServer(std::string host, std::string port, Resource page);
  HttpServer(const HttpServer&) = delete;
  HttpServer& operator=(const HttpServer&) = delete;

  // Does not wait: a call of `render` that is under way may outlive it.
  ~HttpServer();

 private:
  class State;
  std::shared_ptr<State> state_;
};

}  // namespace cotime::host
