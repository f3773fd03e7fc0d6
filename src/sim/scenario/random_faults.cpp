#include "sim/scenario/random_faults.h"

#include <fmt/format.h>

#include <array>
#include <cmath>

#include "sim/scenario/random.h"

namespace cotime::sim {
namespace {

// Gaps between faults are exponential, so that they often overlap and also leave time to recover.
constexpr double kMeanGapSeconds = 2.5;

class Drawer {
 public:
  explicit Drawer(const Scenario& base) : base_(base), random_(base.seed, {kScheduleStream}) {}

  // Each schedule is drawn by itself, so they overlap freely.
  std::string events() {
    return lines({schedule(&Drawer::draw, 1), schedule(&Drawer::gaps, 8), schedule(&Drawer::file_loss, 4),
                  base_.standby ? schedule(&Drawer::stop_of_either, 1) : ""});
  }

 private:
  struct Fault {
    std::string_view kind;
    double seconds;
    std::string keys;
  };

  [[nodiscard]] std::string as_event(const Fault& fault, double at) const {
    return fmt::format("\n[[event]]\nkind = \"{}\"\nat = {:.4f}\nuntil = {:.4f}\n{}", fault.kind, at,
                       std::min(at + fault.seconds, in_seconds(base_.length) - 0.001), fault.keys);
  }

  std::string schedule(Fault (Drawer::*draw_one)(), double rarity) {
    const double length = in_seconds(base_.length);
    const double mean_gap = rarity * std::max(std::min(kMeanGapSeconds, length / 8), 3 * length / kMaxEvents);
    std::string text;
    for (at_ = 0; (at_ += random_.exponential(mean_gap)) < length - 0.01;) {
      text += as_event((this->*draw_one)(), at_);
    }
    return text;
  }

  // Each decade is as likely as the next.
  double spread(double least, double most) { return least * std::pow(most / least, random_.fraction()); }

  std::string word(std::string_view key, std::initializer_list<std::string_view> words) {
    return fmt::format("{} = \"{}\"\n", key, *(words.begin() + random_.below(words.size())));
  }

  std::string number(std::string_view key, double least, double most) {
    return fmt::format("{} = {:.4g}\n", key, spread(least, most));
  }

  std::string ramp(double least, double most) {
    const double peak = std::round(spread(least, most));
    const std::size_t shape = random_.below(4);
    return fmt::format("ns = [{}, {}]\n", shape == 0 ? 0 : peak, shape == 1 ? 0 : peak);
  }

  std::string guests() {
    const std::size_t count = base_.guests.size();
    if (random_.chance(0.2)) return {};
    const std::size_t first = random_.below(count);
    const std::size_t last = random_.chance(0.5) ? first : first + random_.below(count - first);
    return fmt::format("guests = \"{}-{}\"\n", first, last);
  }

  // The order in which a braced list is evaluated is fixed, unlike that of `+`, so a seed replays anywhere.
  static std::string lines(std::initializer_list<std::string> parts) {
    return fmt::to_string(fmt::join(parts, ""));
  }

  Fault pause() {
    const bool frozen = random_.chance(0.6);
    std::string keys = lines({guests(), fmt::format("counter = \"{}\"\n", frozen ? "frozen" : "running")});
    const bool jumps = random_.chance(0.3);
    if (jumps) {
      const double size = spread(100, 2e9);
      keys += fmt::format("jump_ns = {:.0f}\n", random_.chance(0.5) ? size : -size);
    }
    // The marker excuses a step, so long as the steps cannot add up to the envelope's limit.
    const double step = spread(0.1, 30);
    if ((frozen || jumps) && random_.chance(0.3) && stepped_ppm_ + step < 300) {
      keys += fmt::format("step_ppm = {:.3f}\n", random_.chance(0.5) ? step : -step);
      stepped_ppm_ += step;
    }
    return {"pause", spread(0.02, 30), keys};
  }

  // The default wander uses a third of the envelope; one of these at a time fits in the rest. Nothing
  // is known to fit a shared oscillator, or another envelope.
  Fault frequency() {
    const auto is_narrower = [](const GuestSetup& guest) {
      return guest.shared_oscillator || guest.envelope;
    };
    if (at_ < frequency_free_at_ || std::ranges::any_of(base_.guests, is_narrower))
      return {"save", 0.01, guests()};
    const double seconds = spread(1, 20);
    frequency_free_at_ = at_ + seconds + 5;
    const bool steps = random_.chance(0.5);
    const double size = random_.within({-1, 1});
    return {"frequency", seconds,
            guests() + (steps ? fmt::format("step_ppm = {:.3f}\n", 0.2 * size)
                              : fmt::format("ramp_ppm_per_s = {:.4f}\n", 0.06 * size))};
  }

  Fault delay(std::string_view where, double most_ns) {
    return {"delay", spread(0.1, 15),
            lines({guests(), word("direction", {"to_host", "to_guest"}), word("where", {where}),
                   word("path", {"ring", "lane", "all"}), ramp(50, most_ns), number("jitter_ns", 10, 1000),
                   random_.chance(0.4) ? number("share", 0.05, 0.9) : ""})};
  }

  Fault gaps() {
    return {"gaps", spread(1, 20),
            lines({random_.chance(0.5) ? "process = \"host\"\n" : guests() + "process = \"guest\"\n",
                   "ms = [10, 300]\n", number("share", 0.1, 0.6)})};
  }

  Fault stop_of_either() {
    return {random_.chance(0.5) ? "kill" : "hang", spread(0.005, 5), word("process", {"host", "standby"})};
  }

  // Most are drawn with a pause or an outage around them, since chance would seldom give one.
  Fault file_loss() {
    std::string keys;
    const std::string victims = guests();
    if (random_.chance(0.1)) {
      keys = "file = \"region\"\nfault = \"remounted\"\n";
    } else if (random_.chance(0.15)) {
      keys = lines({word("file", {"ring"}), word("fault", {"deleted", "replaced", "truncated"})});
    } else if (random_.chance(0.5)) {
      keys = lines({victims, word("file", {"region"}), word("fault", {"deleted", "replaced", "truncated"})});
    } else {
      keys = lines({victims, word("file", {"page"}),
                    word("fault", {"deleted", "replaced", "truncated", "remounted"})});
    }
    const std::array<Fault, 3> around{{{"pause", spread(0.1, 2), victims + "counter = \"frozen\"\n"},
                                       {"kill", spread(0.1, 2), "process = \"host\"\n"},
                                       {"kill", spread(0.1, 2), victims + "process = \"agent\"\n"}}};
    for (const Fault& fault : around) {
      if (random_.chance(0.3))
        keys += as_event(fault, std::max(0.0, at_ - fault.seconds * random_.fraction()));
    }
    return {"file", 0.01, keys};
  }

  Fault draw() {
    switch (random_.below(16)) {
      case 0:
        return {"stall", spread(0.5, 20),
                lines({guests(), number("share", 1e-4, 1e-2), "ms = [2, 8]\n",
                       word("scope", {"guest", "agent"})})};
      case 1:
        return {"stall", spread(0.5, 20),
                lines({number("share", 1e-5, 3e-4), "ms = [2, 50]\nscope = \"host\"\n"})};
      case 2:
        return delay("queue", 20'000);
      case 3:
      case 4:
        return delay("hidden", 10'000);
      case 5:
        return {
            "neighbours", spread(0.5, 20),
            lines({fmt::format("guests = \"{}\"\n", random_.below(base_.guests.size())), ramp(500, 8000)})};
      case 6:
        return {"messages", spread(0.2, 10),
                lines({guests(), number("lose", 1e-3, 0.3), number("duplicate", 1e-3, 0.3),
                       number("reorder", 1e-3, 0.3)})};
      case 7:
      case 8:
        return pause();
      case 9:
        return frequency();
      case 10:
        return {"kill", spread(0.02, 10),
                "process = \"host\"\n" + word("region", {"kept", "kept", "recreated"})};
      case 11:
        return {"kill", spread(0.02, 3), lines({guests(), word("process", {"agent", "guest"})})};
      case 12:
        return {"hang", spread(0.01, 3),
                random_.chance(0.5) ? "process = \"host\"\n" : guests() + "process = \"agent\"\n"};
      case 13:
        return {"rogue", spread(0.1, 3),
                lines({fmt::format("guests = \"{}\"\n", random_.below(base_.guests.size())),
                       word("does", {"flood", "scribble", "jam"})})};
      case 14:
        if (random_.chance(0.3)) return {"power_loss", spread(0.1, 2), {}};
        return {"disk", spread(0.5, 5),
                lines({guests(), word("side", {"guest", "host"}),
                       word("fault", {"slow", "full", "error", "wiped", "truncated", "bit_flip", "cloned",
                                      "rolled_back"})})};
      default:
        return random_.chance(0.2) ? Fault{"second_host", 0.5, {}} : Fault{"save", 0.01, guests()};
    }
  }

  const Scenario& base_;
  Random random_;
  double at_ = 0;
  double frequency_free_at_ = 0;
  double stepped_ppm_ = 0;
};

}  // namespace

Scenario with_random_faults(const Scenario& base) {
  const std::string text = fmt::format("{}\n# Drawn at random. Replay with --seed {}.\n{}", base.text,
                                       base.seed, Drawer(base).events());
  return parse_scenario(text, base.origin, base.seed);
}

}  // namespace cotime::sim
