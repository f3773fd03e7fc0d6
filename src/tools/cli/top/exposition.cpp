#include "tools/cli/top/exposition.h"

#include <algorithm>
#include <charconv>
#include <cmath>
#include <map>
#include <unordered_map>

#include "common/base/errors.h"
#include "monitor/condition.h"
#include "monitor/describe.h"
#include "monitor/standby.h"

namespace cotime::top {
namespace {

constexpr std::size_t kMostGuests = 4 * transport::kMaxGuests;
constexpr std::size_t kMostLabels = 64;  // Of one series.
constexpr std::size_t kLongestLabel = 1024;

[[noreturn]] void refuse_metrics() { throw BadInput("not cotime's metrics"); }

// One line, from the end of the metric's name.
class Series {
 public:
  explicit Series(std::string_view rest) : rest_(rest) {
    if (take('{')) {
      while (!take('}')) take_label();
    }
    if (!take(' ')) refuse_metrics();
    take('+');
    const std::string_view number = rest_.substr(0, rest_.find(' '));  // A date may follow.
    const auto [after, error] = std::from_chars(number.data(), number.data() + number.size(), value_);
    if (error != std::errc{} || after != number.data() + number.size()) refuse_metrics();
  }

  [[nodiscard]] std::string label(std::string_view name) const {
    const auto found = std::ranges::find(labels_, name, &Label::first);
    return found == labels_.end() ? "" : found->second;
  }

  [[nodiscard]] double value() const { return value_; }
  [[nodiscard]] bool is_set() const { return value_ != 0; }

  // Any value fits, and NaN counts as 0.
  [[nodiscard]] std::int64_t count(double unit = 1) const {
    return value_ > 0 ? std::llround(std::min(value_ * unit, 0x1p62)) : 0;
  }
  [[nodiscard]] Nanos span() const { return Nanos{count(1e9)}; }

 private:
  using Label = std::pair<std::string_view, std::string>;

  bool take(char expected) {
    if (!rest_.starts_with(expected)) return false;
    rest_.remove_prefix(1);
    return true;
  }

  void take_label() {
    const std::size_t equals = rest_.find("=\"");
    if (equals == std::string_view::npos || labels_.size() == kMostLabels) refuse_metrics();
    std::string& text = labels_.emplace_back(rest_.substr(0, equals), "").second;
    for (rest_.remove_prefix(equals + 2); !take('"'); rest_.remove_prefix(1)) {
      const bool escaped = take('\\');
      if (rest_.empty() || text.size() == kLongestLabel) refuse_metrics();
      text += escaped && rest_.front() == 'n' ? '\n' : rest_.front();
    }
    take(',');
  }

  std::string_view rest_;
  std::vector<Label> labels_;
  double value_ = 0;
};

std::string status_of(const Series& series) {
  for (int state = static_cast<int>(monitor::State::kAbsent);
       state <= static_cast<int>(monitor::State::kSynced); ++state) {
    if (series.value() == state) return std::string(name(static_cast<monitor::State>(state)));
  }
  return std::string(name(monitor::State::kGarbled));
}

std::string source_state_of(const Series& series) {
  const auto state = static_cast<std::int16_t>(std::min<std::int64_t>(series.count(), INT16_MAX));
  return monitor::describe(cotime_source{.state = state}).at("state");
}

struct GuestDraft : Guest {
  Nanos since_dropout = kUnbounded;
};

const std::unordered_map<std::string_view, void (*)(Host&, const Series&)>& host_readers() {
  static const std::remove_cvref_t<decltype(host_readers())> readers{
      {"cotime_host_info", [](Host& host, const Series& s) { host.version = s.label("version"); }},
      {"cotime_host_reference_state",
       [](Host& host, const Series& s) { host.reference_is_broken = s.is_set(); }},
      {"cotime_host_lost_vm", [](Host& host, const Series& s) { host.may_have_lost_vm = s.is_set(); }},
      {"cotime_host_standby_state",
       [](Host& host, const Series& s) {
         host.standby =
             name(static_cast<monitor::StandbyState>(std::min<std::int64_t>(s.count(), UINT8_MAX)));
       }},
      {"cotime_host_standby_serving",
       [](Host& host, const Series& s) { host.daemon_is_down = host.standby_serves = s.is_set(); }},
      {"cotime_host_source_state",
       [](Host& host, const Series& s) { host.source_state = source_state_of(s); }}};
  return readers;
}

const std::unordered_map<std::string_view, void (*)(GuestDraft&, const Series&)>& guest_readers() {
  static const std::remove_cvref_t<decltype(guest_readers())> readers{
      {"cotime_guest_status", [](GuestDraft& guest, const Series& s) { guest.status = status_of(s); }},
      {"cotime_guest_info", [](GuestDraft& guest, const Series& s) { guest.version = s.label("version"); }},
      {"cotime_guest_holdover_margin_seconds",
       [](GuestDraft& guest, const Series& s) { guest.margin = s.span(); }},
      {"cotime_guest_coasting_seconds",
       [](GuestDraft& guest, const Series& s) { guest.coasting = s.span(); }},
      {"cotime_guest_overdue_seconds", [](GuestDraft& guest, const Series& s) { guest.overdue = s.span(); }},
      {"cotime_guest_unserved_seconds",
       [](GuestDraft& guest, const Series& s) { guest.unserved = s.span(); }},
      {"cotime_guest_dropouts_total", [](GuestDraft& guest, const Series& s) { guest.dropouts = s.count(); }},
      {"cotime_guest_marked", [](GuestDraft& guest, const Series& s) { guest.marked = s.is_set(); }},
      {"cotime_guest_has_marker", [](GuestDraft& guest, const Series& s) { guest.unvouched = !s.is_set(); }},
      {"cotime_guest_needs_new_epoch",
       [](GuestDraft& guest, const Series& s) { guest.needs_new_epoch = s.is_set(); }},
      {"cotime_guest_old_page_in_use",
       [](GuestDraft& guest, const Series& s) { guest.old_page_in_use = s.is_set(); }},
      {"cotime_guest_since_dropout_seconds", [](GuestDraft& guest, const Series& s) {
         if (s.span() >= guest.since_dropout) return;
         guest.since_dropout = s.span();
         guest.cause = s.label("cause");
       }}};
  return readers;
}

}  // namespace

Host host_of_metrics(std::string_view text) {
  Host host;
  std::map<std::string, GuestDraft> guests;
  while (!text.empty()) {
    const std::string_view line = text.substr(0, text.find('\n'));
    text.remove_prefix(std::min(line.size() + 1, text.size()));
    const auto ends_name = [](char letter) { return letter == '{' || letter == ' '; };
    const std::string_view metric(line.begin(), std::ranges::find_if(line, ends_name));
    if (const auto reader = guest_readers().find(metric); reader != guest_readers().end()) {
      const Series series(line.substr(metric.size()));
      reader->second(guests[series.label("guest")], series);
      if (guests.size() > kMostGuests) throw BadInput("too many guests");
    } else if (const auto of_host = host_readers().find(metric); of_host != host_readers().end()) {
      of_host->second(host, Series(line.substr(metric.size())));
    }
  }
  if (host.version.empty() && guests.empty()) refuse_metrics();
  for (auto& [guest_name, draft] : guests) {
    draft.name = guest_name;
    // The age of a dropout that goes on is only how late the agent's round is.
    if (draft.since_dropout > draft.overdue) draft.cause.clear();
    host.guests.push_back(std::move(draft));
  }
  return host;
}

}  // namespace cotime::top
