#include "sim/scenario/random_paths.h"

#include <fmt/format.h>

#include <array>
#include <cmath>

#include "sim/scenario/random.h"

namespace cotime::sim {
namespace {

constexpr double kMostBaseDelayNs = 1500;
constexpr double kMostJitterNs = 3000;
constexpr double kLeastCleanShare = 0.02;
constexpr double kLongestBurstSeconds = 0.2;

// Long enough that a recovery, and the SYNCED that follows it, can be judged.
constexpr Range kCalmSeconds{1.5, 6};

constexpr std::array<std::string_view, 2> kWays{"to_host", "to_guest"};

// No statement draws twice, since the order of a call's arguments is not fixed and a seed must replay
// anywhere.
class PathDrawer {
 public:
  explicit PathDrawer(const Scenario& base)
      : base_(base), length_(in_seconds(base.length)), random_(base.seed, {kScheduleStream, 1}) {}

  std::string scenario() && {
    constexpr std::array<std::string_view, 3> kTransports{"ring", "lane", "both"};
    const std::string_view transport = kTransports.at(random_.below(kTransports.size()));
    const double rate = random_.chance(0.5) ? 128 : std::round(spread(4, 1024));
    if (!base_.paths) write("transport = \"{}\"\n", transport);
    write("{}\n# A path drawn at random. Replay with --seed {}.\n", base_.text, base_.seed);
    if (base_.text.find("sync_hz") == std::string::npos) write("\n[[group]]\nsync_hz = {}\n", rate);

    const double delay = random_.within({0, kMostBaseDelayNs});
    const double split = random_.fraction();
    steady_delay(kWays[0], delay * split);
    steady_delay(kWays[1], delay * (1 - split));
    if (random_.chance(0.4)) few_clean_samples();
    if (random_.chance(0.3)) bursts();
    if (random_.chance(0.3)) ramp(kMostBaseDelayNs - delay);
    if (random_.chance(0.5)) write("\n[[event]]\nkind = \"stall\"\nshare = 0.001\nms = [2, 8]\n");
    double at = 0;
    while ((at += random_.within(kCalmSeconds)) < length_ - 0.01) at = interruption(at);
    return std::move(text_);
  }

 private:
  template <class... Values>
  void write(fmt::format_string<Values...> format, Values&&... values) {
    fmt::format_to(std::back_inserter(text_), format, std::forward<Values>(values)...);
  }

  double spread(double least, double most) { return least * std::pow(most / least, random_.fraction()); }
  std::string_view either_direction() { return kWays.at(random_.below(kWays.size())); }

  void begin_delay(std::string_view direction) {
    write("\n[[event]]\nkind = \"delay\"\nwhere = \"hidden\"\ndirection = \"{}\"\n", direction);
  }

  // A light tail is one exponential. A heavy one adds a rarer and far longer one.
  void steady_delay(std::string_view direction, double least_ns) {
    const double jitter = spread(10, kMostJitterNs);
    begin_delay(direction);
    write("ns = {:.0f}\njitter_ns = {:.0f}\n", least_ns, jitter);
    if (!random_.chance(0.3)) return;
    begin_delay(direction);
    write("ns = 0\njitter_ns = {:.0f}\nshare = {:.3f}\n", 10 * jitter, spread(0.02, 0.3));
  }

  void few_clean_samples() {
    begin_delay(either_direction());
    write("ns = {:.0f}\n", spread(300, 8000));
    write("share = {:.3f}\n", std::max(1 - spread(kLeastCleanShare, 1), 0.001));
  }

  void bursts() {
    begin_delay(either_direction());
    write("ns = {:.0f}\n", spread(500, 10'000));
    write("at = {:.4f}\n", random_.within({0, length_ / 4}));
    write("every = {:.3f}\n", random_.within({0.7, 6}));
    write("lasts = {:.3f}\n", spread(0.005, kLongestBurstSeconds));
  }

  // Up, to stay there; or down from where it has been since the start.
  void ramp(double room_ns) {
    const std::string_view direction = either_direction();
    const double peak = random_.within({0, room_ns});
    const double from = random_.within({length_ / 8, length_ / 2});
    const double until = from + random_.within({length_ / 20, length_ * 0.4});
    const bool rises = random_.chance(0.7);
    begin_delay(direction);
    write("ns = [{:.0f}, {:.0f}]\nat = {:.4f}\nuntil = {:.4f}\n", rises ? 0 : peak, rises ? peak : 0, from,
          until);
    begin_delay(direction);
    write("ns = {:.0f}\n{} = {:.4f}\n", peak, rises ? "at" : "until", rises ? until : from);
  }

  // Returns when it ends.
  double interruption(double at) {
    struct Break {
      std::string_view keys;
      double longest_s;
    };
    constexpr std::array kBreaks{Break{"kind = \"pause\"\ncounter = \"frozen\"", 2},
                                 Break{"kind = \"pause\"\ncounter = \"frozen\"", 2},
                                 Break{"kind = \"pause\"\ncounter = \"running\"", 3},
                                 Break{"kind = \"kill\"\nprocess = \"host\"", 0.39},
                                 Break{"kind = \"hang\"\nprocess = \"host\"", 0.39},
                                 Break{"kind = \"kill\"\nprocess = \"host\"", 4},
                                 Break{"kind = \"kill\"\nprocess = \"agent\"", 0.39}};
    const Break& kind = kBreaks.at(random_.below(kBreaks.size()));
    const double until = std::min(at + spread(kind.longest_s / 10, kind.longest_s), length_ - 0.001);
    write("\n[[event]]\n{}\nat = {:.4f}\nuntil = {:.4f}\n", kind.keys, at, until);
    return until;
  }

  const Scenario& base_;
  double length_;
  Random random_;
  std::string text_;
};

}  // namespace

Scenario with_random_path(const Scenario& base) {
  return parse_scenario(PathDrawer(base).scenario(), base.origin, base.seed);
}

}  // namespace cotime::sim
