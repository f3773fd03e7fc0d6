#include "sim/live/calibration_calls.h"

#include <sys/wait.h>

#include <algorithm>
#include <fstream>
#include <nlohmann/json.hpp>

#include "common/base/errors.h"
#include "sim/live/applications.h"

namespace cotime::sim {
namespace {

// With a slow disk, saves may be asked for faster than they end.
constexpr std::size_t kMostPending = 8;

using Kind = CalibrationCall::Kind;

CalibrationCall call_from(Kind kind, const Span& span, const nlohmann::json& record) {
  return {.kind = kind,
          .span = span,
          .version = record.at("version"),
          .calibration = {record.at("frequency_ppb"), record.at("asymmetry_ns")}};
}

// A record that the agent has saved since would hide a loss. The answer names only the version that it
// started from, so the values are taken from the last call that saw that version.
CalibrationCall start_from(const Span& span, std::uint64_t version,
                           const std::vector<CalibrationCall>& calls) {
  CalibrationCall start{.kind = Kind::kStarted, .span = span, .version = version};
  const auto last = std::ranges::find(calls.rbegin(), calls.rend(), version, &CalibrationCall::version);
  if (last != calls.rend()) start.calibration = last->calibration;
  return start;
}

}  // namespace

void CalibrationCalls::start(const std::string& verb, std::optional<Nanos> launched) {
  if (pending_.size() == kMostPending) return;
  const auto answer = setting_.workspace.guest(guest_) / ("answer-" + std::to_string(started_++));
  pending_.push_back(
      {.saves = verb == "save",
       .called = setting_.shared.now(),
       .launched = launched,
       .answer = answer,
       .tool = Child::launch({.command = {setting_.programs.tool, "calibration", verb, "--json"},
                              .environment = guest_environment(setting_, guest_),
                              .log = answer})});
}

void CalibrationCalls::collect(std::vector<CalibrationCall>& calls) {
  for (Pending& call : pending_) {
    const auto status = call.tool.reap();
    if (!status) continue;
    const Span span{call.called, setting_.shared.now()};
    if (*status == 0) {
      const auto record = nlohmann::json::parse(std::ifstream(call.answer));
      calls.push_back(call_from(call.saves ? Kind::kSaved : Kind::kShown, span, record));
      if (call.launched)
        calls.push_back(start_from({*call.launched, span.until}, record.at("started_from"), calls));
    } else if (call.saves) {
      calls.push_back({.kind = Kind::kRefused, .span = span});
    } else if (WIFEXITED(*status) && WEXITSTATUS(*status) == kExitCheckFailed) {
      calls.push_back({.kind = Kind::kShown, .span = span});
    }
    std::filesystem::remove(call.answer);
  }
  std::erase_if(pending_, [](const Pending& call) { return !call.tool.started(); });
}

}  // namespace cotime::sim
