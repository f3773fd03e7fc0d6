#include <fmt/format.h>

#include <boost/algorithm/string/replace.hpp>
#include <fstream>

#include "common/base/errors.h"
#include "page_text.h"
#include "sim/report/report.h"

namespace cotime::sim {
namespace {

// A file's name need not be UTF-8.
std::string dumped(const Json& json, int indent) {
  return json.dump(indent, ' ', false, Json::error_handler_t::replace);
}

void write_file(const std::filesystem::path& file, const std::string& text) {
  std::ofstream stream(file);
  stream << text << std::flush;
  if (!stream) throw_errno("cannot write " + file.string());
}

std::string page_of(const Json& report, const Json& plots) {
  const std::string data = dumped({{"report", report}, {"plots", plots}, {"table", table_of(report)}}, -1);
  // So that no text of the user's can end the script element.
  return kPageBeforeData + boost::replace_all_copy(data, "<", "\\u003c") + kPageAfterData;
}

}  // namespace

int deliver(const Json& report, const Json& plots, const std::filesystem::path& folder, bool as_json) {
  fmt::print("{}", as_json ? dumped(report, -1) + "\n" : table_of(report));
  std::filesystem::create_directories(folder);
  write_file(folder / "report.json", dumped(report, 1) + "\n");
  write_file(folder / "report.html", page_of(report, plots));
  if (!as_json) fmt::print("Report: {}\n", (folder / "report.html").string());
  return report["held"] == true ? kExitFine : kExitCheckFailed;
}

int conclude(const Scenario& scenario, const Evidence& evidence, const std::filesystem::path& folder,
             bool as_json) {
  const Verdict verdict = judge(scenario, evidence);
  return deliver(report_of(scenario, evidence, verdict), plots_of(scenario, evidence, verdict), folder,
                 as_json);
}

}  // namespace cotime::sim
