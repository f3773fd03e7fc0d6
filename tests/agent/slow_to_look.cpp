// A fault module that takes the agent's core away before each look at its markers. While the file of its
// argument exists, it holds up each request for longer still, so that exchanges prove little.
#include <unistd.h>

#include <chrono>
#include <string>
#include <thread>
#include <utility>

#include "common/platform/fault_points.h"

namespace cotime::platform {
namespace {

using namespace std::chrono_literals;

class SlowToLook final : public FaultPoints {
 public:
  explicit SlowToLook(std::string trigger) : trigger_(std::move(trigger)) {}

  void checking() override { std::this_thread::sleep_for(20ms); }

  void at(Point point, Path /*path*/, std::uint16_t /*port*/) override {
    if (point == Point::kAfterSendStamp && ::access(trigger_.c_str(), F_OK) == 0)
      std::this_thread::sleep_for(50ms);
  }

 private:
  std::string trigger_;
};

}  // namespace
}  // namespace cotime::platform

extern "C" [[gnu::visibility("default")]] cotime::platform::FaultPoints* cotime_fault_points(
    const char* argument) {
  static cotime::platform::SlowToLook points(argument);
  return &points;
}
