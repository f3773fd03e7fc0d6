#include "tools/cli/finding.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "tools/cli/text.h"

namespace cotime::cli {

std::string_view name(Grade grade) {
  constexpr std::array<std::string_view, 5> kNames{"ok", "unknown", "warning", "affected", "BROKEN"};
  return kNames.at(static_cast<std::size_t>(grade));
}

Finding warn_of(std::string link, const std::vector<Problem>& problems, std::string otherwise) {
  if (problems.empty()) return {std::move(link), Grade::kOk, std::move(otherwise)};
  Finding finding{std::move(link), Grade::kWarning};
  for (const auto& [detail, fix] : problems) {
    finding.detail += (finding.detail.empty() ? "" : "; ") + detail;
    if (finding.fix.find(fix) == std::string::npos) finding.fix += (finding.fix.empty() ? "" : " ") + fix;
  }
  return finding;
}

bool any_broken(const std::vector<Finding>& findings) {
  return std::ranges::find(findings, Grade::kBroken, &Finding::grade) != findings.end();
}

std::string summary(const Finding& finding) {
  if (finding.guests.empty()) return finding.detail;
  return fmt::format("[{}] {}", fmt::join(finding.guests, " "), finding.detail);
}

std::string findings_text(const std::vector<Finding>& findings) {
  std::vector<Row> rows;
  for (const Finding& finding : findings) {
    rows.push_back({finding.link, std::string(name(finding.grade)), summary(finding)});
    if (!finding.fix.empty()) rows.push_back({"", "", "Fix: " + finding.fix});
  }
  return table(rows);
}

nlohmann::json describe(const std::vector<Finding>& findings) {
  nlohmann::json links = nlohmann::json::array();
  for (const Finding& finding : findings) {
    links.push_back({{"link", finding.link},
                     {"health", name(finding.grade)},
                     {"detail", finding.detail},
                     {"fix", finding.fix},
                     {"guests", finding.guests}});
  }
  return links;
}

}  // namespace cotime::cli
