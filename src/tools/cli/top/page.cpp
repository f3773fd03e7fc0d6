#include "tools/cli/top/page.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <map>
#include <numeric>

#include "tools/cli/text.h"

namespace cotime::top {
namespace {

enum Column : std::uint8_t { kHost, kGuest, kStatus, kMargin, kDrops, kVersion, kWhy, kColumns };
using Cells = std::array<std::string, kColumns>;
using Widths = std::array<std::size_t, kColumns>;

struct Entry {
  Health health = Health::kFine;
  std::uint64_t dropouts = 0;
  Nanos margin{};
  Cells cells;
};

// No true name has anything else, since the daemon refuses such a guest.
std::string as_ascii(std::string_view text) {
  std::string safe;
  for (const unsigned char byte : text) {
    if (byte >= ' ' && byte <= '~') {
      safe += static_cast<char>(byte);
    } else {
      safe += fmt::format("\\x{:02x}", byte);
    }
  }
  return safe;
}

// Names in a plant differ at either end, so the middle goes.
std::string shortened(const std::string& text, std::size_t width) {
  if (text.size() <= width) return text;
  return text.substr(0, (width - 1) / 2) + "~" + text.substr(text.size() - width / 2);
}

std::string counted(std::size_t count, std::string_view thing) {
  return fmt::format("{} {}{}", count, thing, count == 1 ? "" : "s");
}

Entry entry_of(const Host& host, const Guest& guest) {
  const auto span = [](Nanos margin) { return cli::span_text(margin.count()); };
  std::string margin = guest.coasting > Nanos{} ? "<" + span(guest.coasting) : "-";
  if (guest.margin > Nanos{}) margin = span(guest.margin);
  const Health health = guest.is_off() ? Health::kOff : Health::kNotSynced;
  return {
      guest.is_synced() ? Health::kFine : health,
      guest.dropouts.value_or(0),
      std::max(guest.margin, guest.coasting),
      {host.name, guest.name, guest.status, margin, guest.dropouts ? std::to_string(*guest.dropouts) : "-",
       guest.version.empty() ? "-" : guest.version, why(host, guest)}};
}

// The least margin and all the dropouts of these SYNCED guests, and any warning about their host.
Entry entry_for_all(const Host& host, const std::vector<const Guest*>& synced) {
  Entry entry{.cells = {host.name, host.guests.empty() ? "none" : "-", "-", "-", "-", "-"}};
  if (!synced.empty()) {
    Guest all = *synced.front();
    all.name = synced.size() == host.guests.size() ? fmt::format("all {}", synced.size())
                                                   : counted(synced.size(), "other");
    all.dropouts = 0;
    for (const Guest* guest : synced) {
      all.margin = std::min(all.margin, guest->margin);
      *all.dropouts += guest->dropouts.value_or(0);
      if (guest->version != all.version) all.version = "mixed";
    }
    entry = entry_of(host, all);
  }
  entry.cells[kWhy] = warning_of(host);
  if (!entry.cells[kWhy].empty()) entry.health = Health::kWarning;
  return entry;
}

void add_entries(std::vector<Entry>& entries, const Host& host, bool every_guest) {
  if (host.awaited || !host.problem.empty()) {
    entries.push_back(
        {.health = host.awaited ? Health::kAwaited : Health::kNoAnswer,
         .cells = {host.name, "-", host.awaited ? "asking" : "unknown", "-", "-", "-", host.problem}});
    return;
  }
  std::vector<const Guest*> folded;
  for (const Guest& guest : host.guests) {
    if (guest.is_synced() && !every_guest) {
      folded.push_back(&guest);
    } else {
      entries.push_back(entry_of(host, guest));
    }
  }
  if (!folded.empty() || host.guests.empty() || !warning_of(host).empty())
    entries.push_back(entry_for_all(host, folded));
}

void sort_entries(std::vector<Entry>& entries, bool by_name) {
  // Numbers within names count by their value, so cell-2 comes before cell-10.
  const auto comes_first = [](const Entry& one, const Entry& other) {
    const Column column = one.cells[kHost] == other.cells[kHost] ? kGuest : kHost;
    return ::strverscmp(one.cells[column].c_str(), other.cells[column].c_str()) < 0;
  };
  // In whole seconds, or the rows would change places at each update.
  const auto rank = [](const Entry& entry) {
    return std::tuple{entry.health, ~entry.dropouts, std::chrono::round<std::chrono::seconds>(entry.margin)};
  };
  std::ranges::sort(entries, [&](const Entry& one, const Entry& other) {
    return by_name || rank(one) == rank(other) ? comes_first(one, other) : rank(one) < rank(other);
  });
}

// The widest column gives way first, so that one long name cannot push the reasons off the screen.
Widths widths_for(const std::vector<Entry>& entries, std::size_t first, std::size_t room) {
  constexpr std::size_t kRoomForWhy = 22;
  constexpr std::size_t kNarrowest = 8;
  constexpr std::size_t kWidest = 64;  // The longest name that a guest can have.
  Widths widths{};
  for (const Entry& entry : entries) {
    for (std::size_t column = first; column < kWhy; ++column)
      widths[column] = std::max(widths[column], std::min(entry.cells[column].size(), kWidest));
  }
  const auto needed = [&] {
    return std::accumulate(widths.begin(), widths.end(), kWhy - first + kRoomForWhy);
  };
  while (needed() > room && std::ranges::max(widths) > kNarrowest) --*std::ranges::max_element(widths);
  return widths;
}

std::string line_of(const Cells& cells, const Widths& widths, std::size_t first, std::size_t room) {
  std::string line;
  for (std::size_t column = first; column < kWhy; ++column) {
    const std::string cell = shortened(cells[column], widths[column]);
    const std::string padding(widths[column] - cell.size(), ' ');
    line += (column == kMargin || column == kDrops ? padding + cell : cell + padding) + " ";
  }
  line += cells[kWhy];
  return line.substr(0, std::min(line.find_last_not_of(' ') + 1, room));
}

std::string versions_text(std::string_view programs, const std::map<std::string, std::size_t>& counts) {
  std::vector<std::string> parts;
  for (const auto& [version, count] : counts) {
    if (!version.empty()) parts.push_back(fmt::format("{} ({})", as_ascii(version), count));
  }
  return parts.empty() ? "" : fmt::format("{} {}   ", programs, fmt::join(parts, ", "));
}

std::vector<Line> summary_of(const std::vector<Host>& hosts) {
  std::size_t answering = 0;
  std::size_t guests = 0;
  std::size_t synced = 0;
  std::uint64_t dropouts = 0;
  std::map<std::string, std::size_t> daemons;
  std::map<std::string, std::size_t> agents;
  for (const Host& host : hosts) {
    answering += host.awaited || !host.problem.empty() ? 0 : 1;
    ++daemons[host.version];
    for (const Guest& guest : host.guests) {
      guests += guest.is_off() ? 0 : 1;
      synced += guest.is_synced() ? 1 : 0;
      dropouts += guest.dropouts.value_or(0);
      ++agents[guest.version];
    }
  }
  const std::string of_hosts = hosts.size() == 1
                                   ? as_ascii(hosts[0].name) + ":"
                                   : fmt::format("{} of {} hosts answer,", answering, hosts.size());
  std::string versions = versions_text("daemons", daemons) + versions_text("agents", agents);
  versions.erase(versions.find_last_not_of(' ') + 1);
  return {{answering == hosts.size() && synced == guests ? Health::kFine : Health::kNotSynced,
           fmt::format("{} {} of {} SYNCED, {}", of_hosts, synced, counted(guests, "guest"),
                       counted(dropouts, "dropout"))},
          {Health::kFine, versions}};
}

}  // namespace

Page page_of(const std::vector<Host>& hosts, const View& view) {
  std::vector<Entry> entries;
  for (const Host& host : hosts) add_entries(entries, host, view.every_guest || hosts.size() == 1);
  for (Entry& entry : entries) {
    for (std::string& cell : entry.cells) cell = as_ascii(cell);
  }
  sort_entries(entries, view.by_name);
  entries.push_back({.cells = {"HOST", "GUEST", "STATUS", "MARGIN", "DROPS", "AGENT", "WHY"}});

  const std::size_t first = hosts.size() == 1 ? kGuest : kHost;
  const Widths widths = widths_for(entries, first, view.width);
  Page page{.summary = summary_of(hosts),
            .heading = line_of(entries.back().cells, widths, first, view.width)};
  entries.pop_back();
  for (Line& line : page.summary) line.text = line.text.substr(0, view.width);
  for (const Entry& entry : entries)
    page.rows.push_back({entry.health, line_of(entry.cells, widths, first, view.width)});
  return page;
}

}  // namespace cotime::top
