// A fault module that stops the agent just after a look at its markers, when the file of its argument
// appears.
#include <unistd.h>

#include <csignal>
#include <string>
#include <utility>

#include "common/platform/fault_points.h"

namespace cotime::platform {
namespace {

class StopAfterLook final : public FaultPoints {
 public:
  explicit StopAfterLook(std::string trigger) : trigger_(std::move(trigger)) {}

  void took_snapshot(SnapshotPoint point) override {
    if (point == SnapshotPoint::kBeforeSteering && ::unlink(trigger_.c_str()) == 0)
      static_cast<void>(std::raise(SIGSTOP));
  }

 private:
  std::string trigger_;
};

}  // namespace
}  // namespace cotime::platform

extern "C" [[gnu::visibility("default")]] cotime::platform::FaultPoints* cotime_fault_points(
    const char* argument) {
  static cotime::platform::StopAfterLook points(argument);
  return &points;
}
