#include "hypervisor/own_arguments.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <boost/algorithm/string/classification.hpp>
#include <boost/algorithm/string/split.hpp>

#include "common/base/errors.h"

namespace cotime::vm {
namespace {

bool keeps_the_tsc(const QemuOption& cpu) {
  auto properties = cpu.properties();
  const std::string hz = properties["tsc-frequency"] + properties["tsc-freq"];
  return is_on(properties["invtsc"]) && hz.find_first_of("123456789") != std::string::npos;
}

bool allows_emulation(const QemuOption& option) {
  auto properties = option.properties();
  if (option.is({"-machine", "-M", "-accel"}) && properties.contains("accel"))
    return properties["accel"] != "kvm";
  return option.is({"-no-kvm"}) || (option.is({"-accel"}) && !properties.contains("kvm"));
}

bool has_own_cpu(const Definition& definition) {
  return std::ranges::count(options_in(definition.arguments()), "-cpu", &QemuOption::name) != 0;
}

}  // namespace

bool QemuOption::is(std::initializer_list<std::string_view> names) const {
  return std::ranges::count(names, name) != 0;
}

bool QemuOption::mentions(std::initializer_list<std::string_view> words) const {
  return std::ranges::any_of(words, [&](auto word) { return value.find(word) != std::string::npos; });
}

std::map<std::string, std::string> QemuOption::properties() const {
  std::vector<std::string> parts;
  boost::split(parts, value, boost::is_any_of(","));
  std::ranges::stable_partition(parts, [](const std::string& part) { return !part.starts_with('-'); });
  std::map<std::string, std::string> properties;
  for (const std::string& part : parts) {
    const std::size_t equals = part.find('=');
    std::string key = part.substr(0, equals).erase(0, part.find_first_not_of("+-"));
    std::ranges::replace(key, '_', '-');
    const char* const implied = part.starts_with('-') ? "off" : "on";
    properties[key] = equals == std::string::npos ? implied : part.substr(equals + 1);
  }
  return properties;
}

bool is_on(std::string_view value) {
  return std::ranges::count(std::array{"on", "yes", "true", "y"}, value) != 0;
}

std::vector<QemuOption> options_in(const std::vector<std::string>& arguments) {
  std::vector<QemuOption> options;
  for (std::size_t at = 0; at < arguments.size(); ++at) {
    if (!arguments[at].starts_with('-')) continue;
    options.push_back({.name = arguments[at].substr(arguments[at].starts_with("--") ? 1 : 0),
                       .value = at + 1 < arguments.size() ? arguments[at + 1] : ""});
  }
  return options;
}

void require_no_hidden_options(const Definition& definition) {
  if (std::ranges::count(options_in(definition.arguments()), "-readconfig", &QemuOption::name) != 0) {
    throw BadInput(
        "the VM's own argument -readconfig gives QEMU settings that cotime cannot see, and that may undo its "
        "own. Put them in the definition");
  }
}

void require_tsc_as_defined(const Definition& definition) {
  if (!definition.is_kvm()) return;
  require_no_hidden_options(definition);
  const auto options = options_in(definition.arguments());
  const auto last_cpu = std::ranges::find(options.rbegin(), options.rend(), "-cpu", &QemuOption::name);
  if (last_cpu != options.rend() && !keeps_the_tsc(*last_cpu)) {
    throw BadInput(
        "the VM's own argument -cpu replaces libvirt's, so the VM has no invtsc or no fixed TSC frequency. "
        "Remove that argument, or end it with `,invtsc=on,tsc-frequency=HZ`");
  }
  for (const QemuOption& option : options) {
    const bool sets_tsc =
        option.is({"-global", "-set", "-device"}) && option.mentions({"cpu"}) && option.mentions({"tsc"});
    if (sets_tsc || allows_emulation(option)) {
      throw BadInput(fmt::format("the VM's own argument {} {:?} {}. Remove it", option.name, option.value,
                                 sets_tsc ? "changes its TSC behind libvirt's back"
                                          : "lets QEMU emulate it, and a pause would then freeze its TSC"));
    }
  }
}

void require_tsc_as_attached(const Definition& definition) {
  require_tsc_as_defined(definition);
  if (!definition.is_kvm() || definition.metadata().empty() || has_own_cpu(definition)) return;
  if (definition.find("cpu/feature[@name='invtsc' and not(@policy='disable' or @policy='forbid')]").empty() ||
      definition.find("clock/timer[@name='tsc' and @frequency > 0]").empty())
    throw BadInput(
        "its definition has lost the CPU feature invtsc or the fixed TSC frequency. Attach it again");
}

std::int64_t certain_tsc_hz(const Definition& definition) {
  const auto frequencies = definition.root().select_nodes("clock/timer[@name='tsc']/@frequency");
  return frequencies.size() == 1 && !has_own_cpu(definition) ? frequencies.first().attribute().as_llong() : 0;
}

}  // namespace cotime::vm
