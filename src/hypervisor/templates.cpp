#include "hypervisor/templates.h"

#include <fmt/format.h>

#include <regex>

#include "common/base/errors.h"

namespace cotime::vm {
namespace {

// True if a block, a branch or a comment ends after the element and did not begin after it. It knows those of
// Jinja, Terraform, Go and Mustache.
bool is_in_a_block(pugi::xml_node element) {
  enum Group : std::uint8_t { kOpeningWord = 1, kBranch, kOpeningSign };
  static const std::regex tag(
      R"((?:\{%|%\{|\{\{)[-+~]?\s{0,99})"
      R"((?:(if|for|block|with|macro|range)|(else|elif)|end(?:if|for|block|with|macro)?)\b)"
      R"(|(\{\{[#^]|\{#)|\{\{/(?!\*)|#\})");
  int depth = 0;
  for (auto node = element.next_sibling(); !node.empty(); node = node.next_sibling()) {
    const std::string text = node.value();
    for (std::sregex_iterator match(text.begin(), text.end(), tag); match != std::sregex_iterator{};
         ++match) {
      const bool opens = (*match)[kOpeningWord].matched || (*match)[kOpeningSign].matched;
      if (!opens && depth == 0) return true;
      if (!(*match)[kBranch].matched) depth += opens ? 1 : -1;
    }
  }
  return false;
}

[[noreturn]] void refuse_template(std::string_view what) {
  throw BadInput(fmt::format(
      "{} may differ between the VMs of this template. Render it first: `RENDER | cotime attach --xml -`",
      what));
}

}  // namespace

void require_one_outcome(const Definition& definition) {
  const std::string_view type = definition.root().attribute("type").value();
  if (type.find_first_not_of("abcdefghijklmnopqrstuvwxyz") != std::string_view::npos)
    refuse_template("the domain's type");
  const std::string command_line = in_namespace(kQemuNamespace, "commandline");
  for (const char* path : {"memory", "os/type", "cpu", "cpu/feature[@name='invtsc']", "clock",
                           "clock/timer[@name='tsc']", "devices", "metadata", command_line.c_str()}) {
    const auto found = definition.root().select_nodes(path);
    if (found.size() > 1 || is_in_a_block(found.first().node()))
      refuse_template(fmt::format("<{}>", found.first().node().name()));
  }
}

}  // namespace cotime::vm
