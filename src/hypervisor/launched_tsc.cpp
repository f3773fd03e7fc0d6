#include "hypervisor/launched_tsc.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <fstream>
#include <set>

#include "common/base/errors.h"
#include "common/platform/file_facts.h"
#include "common/platform/procfs.h"
#include "common/platform/whole_file.h"
#include "hypervisor/own_arguments.h"

namespace cotime::vm {
namespace {

constexpr std::string_view kInvtscGlobal = "x86_64-cpu.invtsc=on";
constexpr std::string_view kEnforceGlobal = "x86_64-cpu.enforce=";

std::string frequency_global(std::int64_t tsc_hz) {
  return fmt::format("x86_64-cpu.tsc-frequency={}", tsc_hz);
}

bool names_a_launchs_property(const QemuOption& option) {
  return option.mentions({"cpu"}) && option.mentions({"invtsc", "tsc-freq", "tsc_freq", "enforce"});
}

std::vector<QemuOption> options_of(pid_t qemu) {
  std::vector<std::string> arguments;
  std::ifstream line{platform::proc_folder(qemu) / "cmdline"};
  for (std::string word; std::getline(line, word, '\0');) arguments.push_back(word);
  if (arguments.empty()) throw BadInput("its QEMU's arguments cannot be read");
  return options_in(arguments);
}

// Proxmox gives each q35 machine such a file.
QemuOption settings_in(pid_t qemu, const std::filesystem::path& name) {
  constexpr std::size_t kLongest = 1U << 20U;
  const auto path =
      platform::proc_folder(qemu) / (name.is_absolute() ? "root" : "cwd") / name.relative_path();
  if (!is_regular_file(path)) throw BadInput(fmt::format("cotime cannot read QEMU's file {}", name.string()));
  const auto file = platform::Descriptor::open(path, O_RDONLY | O_NONBLOCK);
  std::string text = platform::read_up_to(file, kLongest, name);
  if (text.size() == kLongest) throw BadInput(fmt::format("QEMU's file {} is too long", name.string()));
  return {.value = std::move(text)};
}

// QEMU applies the properties of -cpu after every -global, wherever each stands.
bool overrides(const QemuOption& cpu, std::int64_t tsc_hz) {
  return std::ranges::any_of(cpu.properties(), [tsc_hz](const auto& property) {
    const auto& [key, value] = property;
    if (key == "tsc-frequency" || key == "tsc-freq") return value != std::to_string(tsc_hz);
    return (key == "invtsc" || key == "enforce") && !is_on(value);
  });
}

void require_tsc_as_launched(pid_t qemu, std::int64_t tsc_hz) {
  const auto refuse = [](const QemuOption& option) {
    throw BadInput(fmt::format("QEMU's argument {} {:?} overrides what `cotime launch` sets of its TSC",
                               option.name, option.value));
  };
  const auto options = options_of(qemu);
  const auto last_cpu = std::ranges::find(options.rbegin(), options.rend(), "-cpu", &QemuOption::name);
  if (last_cpu != options.rend() && overrides(*last_cpu, tsc_hz)) refuse(*last_cpu);

  std::set<std::string> found;
  for (const QemuOption& option : options) {
    if (option.is({"-readconfig"}) && names_a_launchs_property(settings_in(qemu, option.value)))
      refuse(option);
    if (!option.is({"-global", "-set", "-device"}) || !names_a_launchs_property(option)) continue;
    // Whoever edits the launch's own `enforce`, to try it under emulation, answers for that.
    const bool is_the_launchs = option.value == kInvtscGlobal || option.value == frequency_global(tsc_hz) ||
                                option.value.starts_with(kEnforceGlobal);
    if (!option.is({"-global"}) || !is_the_launchs) refuse(option);
    found.insert(option.value);
  }
  const auto enforces =
      std::ranges::count_if(found, [](const auto& each) { return each.starts_with(kEnforceGlobal); });
  if (!found.contains(std::string{kInvtscGlobal}) || !found.contains(frequency_global(tsc_hz)) ||
      enforces != 1)
    throw BadInput("QEMU lacks or overrides an argument -global that `cotime launch` has printed");
}

}  // namespace

std::vector<std::string> tsc_arguments(std::int64_t tsc_hz) {
  return {"-global", std::string{kInvtscGlobal},        "-global", frequency_global(tsc_hz),
          "-global", std::string{kEnforceGlobal} + "on"};
}

std::string doubt_of_qemu(pid_t qemu, std::int64_t tsc_hz) try {
  require_tsc_as_launched(qemu, tsc_hz);
  return "";
} catch (const std::exception& error) {
  return error.what();
}

}  // namespace cotime::vm
