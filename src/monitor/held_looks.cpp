#include "monitor/held_looks.h"

#include <optional>
#include <utility>

namespace cotime::monitor {
namespace {

// Beyond this the oldest go, and the next incident counts their dropouts as missed.
constexpr std::size_t kMostLooks = 512;

std::optional<Incident::Key> next_dropout(const IncidentWatch& watch) {
  const auto& last = watch.last_synced();
  return last ? std::optional{last->next} : std::nullopt;
}

}  // namespace

std::vector<Incident> HeldLooks::add(const Look& look) {
  const auto before = next_dropout(trial_);
  std::vector<Incident> incidents = look.show_to(trial_);
  const bool is_news = !incidents.empty() || next_dropout(trial_) != before;
  if (!std::exchange(last_was_news_, is_news) && !is_news) looks_.pop_back();
  looks_.push_back(look);
  if (looks_.size() > kMostLooks) looks_.pop_front();
  return incidents;
}

}  // namespace cotime::monitor
