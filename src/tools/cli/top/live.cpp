#include "tools/cli/top/live.h"

#include "tools/cli/top/screen.h"

namespace cotime::top {
namespace {

// `update` is told whether the interval has passed, and returns whether `hosts` have changed.
void keep_showing(const std::vector<Host>& hosts, Interval interval,
                  const std::function<bool(bool)>& update) {
  constexpr std::chrono::milliseconds kFrame{50};
  Screen screen;
  std::chrono::steady_clock::time_point asked;
  for (auto wish = Screen::Wish::kRedraw; wish != Screen::Wish::kQuit; wish = screen.wait_for_key(kFrame)) {
    const auto now = std::chrono::steady_clock::now();
    const bool is_due = asked == decltype(asked){} || now - asked >= interval;
    if (is_due) asked = now;
    if (update(is_due) || wish == Screen::Wish::kRedraw) screen.draw(hosts);
  }
}

}  // namespace

void watch(Scraper& scraper, Interval interval) {
  keep_showing(scraper.hosts(), interval, [&](bool is_due) {
    const bool changed = scraper.collect();
    if (is_due) scraper.start();
    return changed;
  });
}

void watch(const std::function<nlohmann::json()>& survey, Interval interval) {
  std::vector<Host> hosts(1);
  keep_showing(hosts, interval, [&](bool is_due) {
    if (is_due) hosts[0] = host_of_survey(survey());
    return is_due;
  });
}

}  // namespace cotime::top
