// Writes the last year of a host's logs and records, with dropouts at drawn times, and prints how long each
// guest was out in all, in nanoseconds.
//
//   bench_year_of_logs STATE GUESTS DROPOUTS_OF_EACH
#include <fmt/format.h>

#include <random>

#include "common/base/errors.h"
#include "storage/events/files.h"
#include "storage/events/incident.h"
#include "storage/events/record.h"

namespace cotime {
namespace {

using namespace std::chrono_literals;

constexpr Nanos kYear = std::chrono::days{365};

Nanos write_year(const std::filesystem::path& log, std::int64_t dropouts, std::mt19937_64& random) {
  const Nanos boot = utc_now() - kYear - 1h;
  records::GuestReport report{.status = 2, .error = 300ns, .epoch = 1, .first_agent_id = random()};
  report.unconfirmed.fill(1);
  std::vector<events::GuestSample> samples;
  const auto look = [&](Nanos time) {
    report.time = report.paired_host = HostTime{time};
    samples.push_back(events::GuestSample::of(report, {boot + time, report.time, report.epoch}));
  };
  const auto up_to = [&](Nanos most) {
    return Nanos{std::uniform_int_distribution{0L, most.count()}(random)};
  };

  std::vector<std::string> lines;
  look(1s);
  look(2s);
  for (std::int64_t i = 0; i < dropouts; ++i) {
    const Nanos began = kYear / dropouts * i + 1h + up_to(kYear / dropouts / 2);
    const records::Dropout dropout{static_cast<records::Cause>(random() % records::kCauseNames.size()),
                                   HostTime{began}, up_to(5s)};
    report.history.numbered(++report.dropouts) = dropout;
    report.outside_synced += dropout.length;
    look(began + 6s);
    for (const auto length : {std::optional<Nanos>{}, std::optional{dropout.length}}) {
      nlohmann::json line = describe(events::Incident{{report.first_agent_id, true, report.dropouts},
                                                      std::string(name(dropout.cause)),
                                                      boot + began,
                                                      length});
      line["logged_utc_ns"] = (boot + began + length.value_or(0s)).count();
      lines.push_back(line.dump());
    }
  }
  look(kYear);
  events::append_events(log, lines, std::size_t{256} << 10U);
  extend_record(events::record_file(log), samples);
  return report.outside_synced;
}

}  // namespace
}  // namespace cotime

int main(int argc, char** argv) {
  using namespace cotime;
  return exit_code_of("bench_year_of_logs", [&] {
    if (argc != 4) throw BadInput("give a state folder, a number of guests and a number of dropouts");
    std::mt19937_64 random(std::random_device{}());
    for (int guest = 0; guest < std::stoi(argv[2]); ++guest) {
      const auto log = events::log_folder(events::logs_folder(argv[1]), fmt::format("g{:04}", guest));
      fmt::print("{}\n", write_year(log, std::stoi(argv[3]), random).count());
    }
    return kExitFine;
  });
}
