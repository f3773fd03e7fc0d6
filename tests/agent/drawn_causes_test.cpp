// Plays two faults at a drawn overlap against Statistics, on scripted time. The causes that would be right
// are worked out from the faults' own times, of which Statistics is told nothing.
#include <gtest/gtest.h>

#include <map>
#include <random>
#include <set>
#include <sstream>
#include <vector>

#include "agent/statistics.h"

namespace cotime::guest {
namespace {

using namespace std::chrono_literals;
using clock::ClockModel;
using records::Cause;

// The first five last for a while. The others strike at one moment.
enum class Harm : std::uint8_t {
  kDaemonAway,
  kAgentHeld,
  kAgentDead,
  kSlowPath,
  kAgentDeadAndPageLost,
  kDatedMarker,
  kUndatedMarker,
  kAlarm,
  kPageLost,
};
constexpr std::array<std::string_view, 9> kHarmNames{
    "daemon away",  "agent held",     "agent dead", "slow path", "agent dead and page lost",
    "dated marker", "undated marker", "alarm",      "page lost"};

struct Trouble {
  Harm harm{};
  Nanos from{};
  Nanos until{};

  [[nodiscard]] bool lasts() const { return harm <= Harm::kAgentDeadAndPageLost; }
  [[nodiscard]] bool is_marker() const { return harm == Harm::kDatedMarker || harm == Harm::kUndatedMarker; }
  [[nodiscard]] bool kills() const { return harm == Harm::kAgentDead || harm == Harm::kAgentDeadAndPageLost; }
  [[nodiscard]] bool stops_agent() const { return kills() || harm == Harm::kAgentHeld; }
  [[nodiscard]] bool covers(Nanos time) const { return from <= time && time < until; }
  [[nodiscard]] Cause cause() const {
    constexpr std::array kCauses{Cause::kDaemonSilent,  Cause::kAgentHeldUp,    Cause::kAgentDown,
                                 Cause::kNoCleanSample, Cause::kAgentDown,      Cause::kMarker,
                                 Cause::kMarker,        Cause::kReferenceBroke, Cause::kLostPage};
    return kCauses[static_cast<std::size_t>(harm)];
  }
};

struct Script {
  Nanos period{};
  Nanos margin{};
  bool a_member_reads = true;
  std::array<Trouble, 2> troubles{};  // In the order of their starts.

  [[nodiscard]] bool has(Harm harm, Nanos time) const {
    return std::ranges::any_of(troubles, [&](const Trouble& t) { return t.harm == harm && t.covers(time); });
  }
};

std::string text_of(const Script& script) {
  std::ostringstream text;
  text << "period " << script.period / 1ms << " ms, margin " << script.margin / 1ms << " ms";
  for (const Trouble& t : script.troubles)
    text << "; " << kHarmNames[static_cast<std::size_t>(t.harm)] << ' ' << t.from / 1ms << '-'
         << t.until / 1ms;
  return text.str();
}

Script draw_script(std::uint64_t seed) {
  std::mt19937_64 random(seed);
  const auto below = [&](Nanos most) { return Nanos{random() % static_cast<std::uint64_t>(most.count())}; };
  const auto pick = [&](std::initializer_list<Nanos> all) { return all.begin()[random() % all.size()]; };
  Script script{.period = pick({8ms, 8ms, 32ms}), .margin = pick({500ms, 1500ms, 1500ms, 6s})};
  script.a_member_reads = random() % 2 == 0;
  for (Trouble& trouble : script.troubles) trouble.harm = static_cast<Harm>(random() % kHarmNames.size());
  auto& [first, second] = script.troubles;
  const auto length = [&](const Trouble& trouble) {
    return trouble.lasts() ? 2 * script.period + below(pick({200ms, script.margin, script.margin + 5s})) : 0s;
  };
  first.from = 1s + below(script.period);
  first.until = first.from + length(first);
  // The second often strikes just as the first ends, or as the margin or a marker's excuse does.
  const Nanos near = pick({first.from, first.until, first.from + script.margin, first.from + 3s});
  const Nanos spread = pick({3 * script.period, 500ms, script.margin});
  second.from = std::max(first.from + 1ns, near + below(2 * spread) - spread);
  second.until = second.from + length(second);
  return script;
}

// An agent whose good exchanges renew the margin, and which needs 100 ms of them after it has lost its bound.
// The counter runs on through everything, and the clock is exact.
class ScriptedAgent {
 public:
  explicit ScriptedAgent(const Script& script) : script_(script), random_(script.troubles[0].from.count()) {}

  records::GuestReport run() {
    const Nanos end = std::max(script_.troubles[0].until, script_.troubles[1].until) + 1s;
    for (Nanos last{}, now = script_.period; now < end; last = std::exchange(now, now + script_.period)) {
      for (const Trouble& trouble : script_.troubles) {
        if (trouble.stops_agent() && trouble.covers(now)) now = trouble.until;
      }
      round(last, now);
    }
    return statistics_.report();
  }

 private:
  static constexpr std::uint64_t kTimescale = 1;

  [[nodiscard]] ClockModel model_at(Nanos now) const {
    const clock::Line line{RawTime{now}, HostTime{now}, {clock::Rate::kOne}};
    const clock::Line target{RawTime{renewed_}, HostTime{renewed_}, {clock::Rate::kOne}};
    const ClockModel model{.target = target,
                           .slew = line,
                           .bound = {200ns, {clock::Rate::kOne / script_.margin.count() * 800}},
                           .ceiling = clock::Status::kSynced,
                           .epoch = kTimescale};
    return needs_ > 0s ? unbounded(model) : model;
  }

  void meet(const Trouble& trouble, Statistics::Circumstances& met) {
    if (trouble.harm == Harm::kAgentDeadAndPageLost) model_ = {};
    if (trouble.kills())
      statistics_ = Statistics{statistics_.report().agent_id + 1, statistics_.report(), model_};
    if (trouble.lasts() && trouble.harm != Harm::kAgentDeadAndPageLost) return;
    needs_ = 100ms;
    if (trouble.is_marker()) {
      met.disruption = clock::Disruption::kMarker;
      if (trouble.harm == Harm::kDatedMarker) met.marked = {kTimescale, HostTime{trouble.from}};
      met.lapse_was_read = script_.a_member_reads && trouble.from > renewed_ + script_.margin && !is_marked_;
      is_marked_ = true;
    } else if (!trouble.lasts() && met.disruption == clock::Disruption::kNone) {
      met.disruption = clock::Disruption::kAlarm;
    }
    met.handed_over |= trouble.harm == Harm::kPageLost;
  }

  void round(Nanos last, Nanos now) {
    Statistics::Circumstances met;
    is_marked_ = false;
    for (const Trouble& trouble : script_.troubles) {
      if (last < trouble.from && trouble.from <= now) meet(trouble, met);
    }
    // Now and then a round goes unanswered with no fault, and a late one does so more often.
    const bool is_unlucky = !was_unlucky_ && random_() % (now - last > script_.period ? 2 : 50) == 0;
    was_unlucky_ = is_unlucky;
    if (!script_.has(Harm::kDaemonAway, now) && !is_unlucky) {
      const bool is_slow = script_.has(Harm::kSlowPath, now);
      const Nanos way = is_slow ? 2us : 150ns;
      statistics_.count_sample({.t1 = HostTime{now - way},
                                .t2 = RawTime{now},
                                .t3 = RawTime{now - 2 * way},
                                .t4 = HostTime{now - way}});
      if (!is_slow) {
        renewed_ = now;
        needs_ -= script_.period;
      }
    }
    statistics_.report().period = script_.period;
    const bool is_disrupted = met.disruption != clock::Disruption::kNone;
    const ClockModel before = std::exchange(model_, model_at(now));
    statistics_.count_round(is_disrupted ? unbounded(before) : before, model_, {}, met);
  }

  const Script& script_;
  std::minstd_rand random_;
  ClockModel model_;
  Statistics statistics_{1, {}, model_};
  Nanos renewed_{};
  Nanos needs_{};
  bool was_unlucky_ = false;
  bool is_marked_ = false;
};

// What the manual says of the first dropout's cause. Times within `slack` of each other have no known order.
class Oracle {
 public:
  explicit Oracle(const Script& script)
      : script_(script), first_(script.troubles[0]), second_(script.troubles[1]), slack_(4 * script.period) {}

  // Each answer that is right for some time within the slack. "none" stands for no dropout.
  [[nodiscard]] std::set<std::string_view> answers() {
    for (Nanos error = -slack_; error <= script_.period; error += script_.period / 2) {
      for (const Nanos needed : {0ns, slack_}) add_answers(needed, script_.margin + error);
    }
    return answers_;
  }

 private:
  void add(Cause cause) { answers_.insert(name(cause)); }

  // `needed` is the calm between two faults that lets the margin be renewed.
  void add_answers(Nanos needed, Nanos margin) {
    std::vector<Trouble> outage;
    Nanos end{};
    for (const Trouble& trouble : script_.troubles) {
      if (!outage.empty() && end >= outage[0].from + margin && trouble.from > outage[0].from + margin) break;
      if (!outage.empty() && trouble.from >= end + needed) outage.clear();
      if (!trouble.lasts()) return add_strike(trouble, outage, margin);
      outage.push_back(trouble);
      end = std::max(end, trouble.until);
      if (trouble.harm == Harm::kAgentDeadAndPageLost) return add_lost_page(trouble, outage, margin);
    }
    if (end < outage[0].from + margin) return static_cast<void>(answers_.insert("none"));
    add_obstacles(outage, outage[0].from + margin);
    add_unordered(outage[0].from + margin);
  }

  // An obstacle that has long been there at the end is the cause. If there is none, any may be.
  void add_obstacles(const std::vector<Trouble>& outage, Nanos end) {
    const auto is_lasting = [&](const Trouble& t) {
      const Nanos known_until = t.stops_agent() ? t.until : end;
      return t.from + slack_ < end && t.until >= end && known_until - t.from > 400ms + slack_;
    };
    const bool has_lasting = std::ranges::any_of(outage, is_lasting);
    for (const Trouble& trouble : outage) {
      if (trouble.from > end) continue;
      const bool is_brief =
          trouble.until - trouble.from < std::min<Nanos>(400ms, script_.margin / 2) - 2 * slack_;
      const bool is_there = trouble.until + slack_ >= end;
      // What ended just before may still keep the blame, if the lasting one was hidden behind it.
      const bool hid_it = trouble.until + 400ms + slack_ >= end;
      if (!is_brief && (!has_lasting || is_there || hid_it)) add(trouble.cause());
      // A new agent knows nothing of a hold-up or a slow path that the last one met, or of its own late
      // start.
      const Trouble& other = trouble.from == first_.from ? second_ : first_;
      if (trouble.kills() && (other.stops_agent() || (hid_it && other.harm == Harm::kSlowPath)))
        add(Cause::kAgentDown);
    }
  }

  // The second fault came after the margin's end at `end`, but before the agent had seen that. Only a marker
  // can have a date, or be known by a member's reading to have come later.
  void add_unordered(Nanos end) {
    const Nanos seen = std::max(end, first_.stops_agent() ? first_.until : end) + script_.period;
    if (second_.from <= end || second_.from > seen) return;
    if (second_.harm == Harm::kAlarm || second_.harm == Harm::kPageLost || second_.kills()) {
      if (!second_.kills() || first_.stops_agent()) add(second_.cause());
    } else if (second_.harm == Harm::kUndatedMarker && !script_.a_member_reads && !first_.kills()) {
      add_marker(seen, {first_});
    }
  }

  void add_lost_page(const Trouble& trouble, const std::vector<Trouble>& outage, Nanos margin) {
    const Nanos end = outage[0].from + margin;
    Nanos back = trouble.until;
    for (const Trouble& other : script_.troubles) {
      if (other.stops_agent() && other.from <= back) back = std::max(back, other.until);
    }
    if (back < end) return add(Cause::kLostPage);
    add_obstacles(outage, end);
    add(Cause::kAgentDown);
  }

  // A marker, an alarm or a lost page, while the guest is still SYNCED.
  void add_strike(const Trouble& strike, const std::vector<Trouble>& outage, Nanos margin) {
    const Trouble& other = &strike == &first_ ? second_ : first_;
    const bool is_missed = other.from < strike.from + script_.period &&
                           other.until + (other.lasts() ? 0ns : script_.period) >= strike.from;
    const Nanos seen = is_missed && other.stops_agent() ? other.until : strike.from;
    if (is_missed && other.harm == Harm::kAgentDeadAndPageLost) add_lost_page(other, {other}, margin);
    if (is_missed && !other.lasts()) add(other.cause());
    if (!strike.is_marker()) return add(strike.cause());
    const Nanos start = outage.empty() ? strike.from : outage[0].from;
    if (is_missed && other.kills() && other.until - start > std::min<Nanos>(margin, 3s - slack_))
      add(Cause::kAgentDown);
    if (!is_missed || !other.kills() || other.until - start < std::min<Nanos>(margin, 3s + slack_))
      add_marker(is_missed && other.kills() ? start : seen, {other});
    if (other.from > strike.from) add_marker(strike.from, {other});
  }

  // It explains the 3 s from when it is `seen`.
  void add_marker(Nanos seen, const Trouble& other) {
    constexpr Nanos kEntry = 100ms;
    const bool may_hinder = other.lasts() && other.from < seen + kEntry + slack_;
    const bool hinders = other.lasts() && other.from < seen + kEntry - slack_;
    if (may_hinder && other.until + kEntry + slack_ > seen + 3s) add(other.cause());
    if (!hinders || other.until < seen + 3s + slack_) add(Cause::kMarker);
  }

  const Script& script_;
  const Trouble& first_;
  const Trouble& second_;
  Nanos slack_;
  std::set<std::string_view> answers_;
};

TEST(DrawnPairsOfFaults, GiveADropoutTheCauseThatEndedItsMargin) {
  constexpr int kScripts = 10'000;
  std::map<std::string_view, int> sole_answers;
  int failures = 0;
  for (int seed = 0; seed < kScripts && failures < 10; ++seed) {
    const Script script = draw_script(static_cast<std::uint64_t>(seed));
    const records::GuestReport report = ScriptedAgent(script).run();
    const std::set<std::string_view> answers = Oracle(script).answers();
    const std::string_view given = report.dropouts == 0 ? "none" : name(report.history.numbered(1).cause);
    if (answers.size() == 1) ++sole_answers[*answers.begin()];
    if (answers.contains(given)) continue;
    ++failures;
    ADD_FAILURE() << "seed " << seed << ": " << text_of(script) << ": " << given << " is not among "
                  << testing::PrintToString(answers);
  }
  // An oracle that always allowed several answers would prove little.
  int sole = 0;
  for (const auto& [answer, count] : sole_answers) sole += count;
  EXPECT_EQ(sole_answers.size(), 8U);
  EXPECT_GT(sole, kScripts * 3 / 4);
}

}  // namespace
}  // namespace cotime::guest
