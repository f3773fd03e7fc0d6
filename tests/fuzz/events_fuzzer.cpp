// Events: any report from a hostile guest, and any bytes in a log, a record or a daemon's handover.
#include <fstream>

#include "fuzz/input.h"
#include "storage/events/files.h"
#include "storage/events/handover.h"
#include "storage/events/history.h"
#include "storage/events/ledger.h"
#include "support/fake_agent.h"
#include "support/scratch_folder.h"

namespace cotime::fuzz {
namespace {

using namespace std::chrono_literals;
using events::Verdict;
using nlohmann::json;

// Returns whether any part is good.
bool judge_all(const events::Claims& claims) {
  const std::vector<events::Part> parts = judge(claims, {});
  require(parts.front().period.since == Nanos::min() && parts.back().period.until == Nanos::max(),
          "the answer spans the window");
  for (std::size_t i = 1; i < parts.size(); ++i)
    require(parts[i - 1].period.until + 1ns == parts[i].period.since, "the answer has no gap");
  std::ignore = unaccounted(claims, {});
  return std::ranges::count(parts, Verdict::kGood, &events::Part::verdict) > 0;
}

// With other numbers, and then other bytes.
std::string damaged(json line, Input& input) {
  for (json& value : line) {
    if (value.is_number() && input.choice(3) == 1)
      value = input.ConsumeBool() ? input.any<std::int64_t>() : input.choice(4);
  }
  std::array<char, 300> text{};
  text.fill(' ');
  line.dump().copy(text.data(), text.size());
  text = input.mutated(text);
  return {text.data(), text.size()};
}

std::string any_incident(Input& input) {
  return damaged({{"boot", 1},
                  {"number", 1},
                  {"repeat", 0},
                  {"missed", 0},
                  {"cause", input.PickValueInArray({"marker", "found_wrong", "guest_stopped", "withdrawn"})},
                  {"began_utc_ns", 5},
                  {"length_ns", input.ConsumeBool() ? json(3) : json()},
                  {"logged_utc_ns", 9}},
                 input);
}

std::string any_change(Input& input) {
  return damaged({{"to", input.PickValueInArray({"SYNCED", "HOLDOVER"})},
                  {"cause", input.PickValueInArray({"marker", "found_wrong"})},
                  {"tally", 1},
                  {"time_ns", 7},
                  {"began_ns", 5},
                  {"length_ns", 3},
                  {"age_ns", 1},
                  {"logged_utc_ns", 9}},
                 input);
}

void read_any_files(Input& input) {
  const ScratchFolder folder{"/dev/shm"};
  const bool on_host = input.ConsumeBool();
  const auto log = on_host ? events::log_folder(folder.path(), "press") : folder.path();
  std::filesystem::create_directories(log);
  bool is_forged = false;
  while (input.more()) {
    std::ofstream(log / "events.jsonl", std::ios::app) << '\n'
                                                       << (on_host ? any_incident : any_change)(input);
    auto slot = transport::Snapshot<events::Stretch>::of({});
    if (input.choice(4) == 1) {
      is_forged = true;
      slot = transport::Snapshot<events::Stretch>::of(input.mutated(events::Stretch{}));
    }
    const auto bytes = std::bit_cast<std::array<char, sizeof slot>>(input.mutated(slot));
    std::ofstream(events::record_file(log), std::ios::app).write(bytes.data(), bytes.size());
  }
  const events::Question question{{Nanos::min() + 1ns, 1s}};
  for (const auto& [guest, claims] :
       (on_host ? host_history(folder.path(), "", "press", question) : guest_history(log, "", question))
           .claims)
    require(!judge_all(claims) || is_forged, "neither a log nor damage makes any time good");
}

void take_over_anything(Input& input) {
  const ScratchFolder folder{"/dev/shm"};
  std::ofstream(folder / "last-seen") << damaged({{"press", {1, 2}}}, input);
  std::string facts = any_incident(input);
  while (input.more()) {
    facts += R"(,{"logged_utc_ns":9,"kind":)" + std::to_string(input.choice(7));
    facts += R"(,"incident":)" + any_incident(input) + "}";
  }
  std::ofstream(folder / "unlogged") << R"({"press":[)" << facts << "]}";

  events::Writer writer({[](const auto& /*guest*/, const auto& /*facts*/) {}});
  std::ignore = events::Handover(folder.path()).take_over(writer);
  std::vector<events::Incident> lines;
  for (const auto& [guest, entries] : writer.unwritten()) {
    for (const std::string& entry : entries) {
      const auto fact = events::fact_in(json::parse(entry));
      require(fact.has_value(), "what was taken over can be logged");
      std::ranges::copy(lines_for({&fact.value(), 1}, lines), std::back_inserter(lines));
    }
  }
}

void watch_any_guest(Input& input) {
  const auto region = std::make_unique<transport::GuestRegion>();
  records::GuestReport report = synced_report();
  report.epoch = 1;
  events::Watch watch;
  std::vector<events::Incident> lines;
  std::vector<events::Stretch> record;
  for (Nanos time = 1s; input.more(); time += 1s) {
    report.time = report.paired_host = HostTime{time};
    report = input.mutated(report);
    region->report.write(report);
    // The guest can also choose the clock that is read for it.
    const events::Moment now{time + 500'000h, input.choice(8) == 1 ? input.any<HostTime>() : HostTime{time},
                             1};
    const events::GuestSnapshot look{monitor::condition_of(*region, false, now.reference), now};
    std::ranges::copy(lines_for(watch.observe(look), lines), std::back_inserter(lines));
    extend(record, look.sample());
    for (const events::Stretch& stretch : record) {
      require(stretch.kind != events::Stretch::Kind::kSynced || stretch.period.until <= now.utc,
              "the future is never good");
    }
  }
  judge_all(claims_of(record));
}

}  // namespace
}  // namespace cotime::fuzz

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace cotime::fuzz;
  Input input{data, size};
  input.PickValueInArray({read_any_files, take_over_anything, watch_any_guest})(input);
  return 0;
}
