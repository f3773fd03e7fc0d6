#include "hypervisor/address_space.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/crc.hpp>
#include <random>
#include <sstream>

#include "common/base/errors.h"
#include "hypervisor/amounts.h"
#include "hypervisor/own_arguments.h"

namespace cotime::vm {
namespace {

constexpr const char* kOwnHole = "devices/controller/pcihole64";

bool moves_addresses(const QemuOption& option) {
  return option.is({"-cpu", "-global", "-set", "-machine", "-M"}) &&
         option.mentions({"phys-bits", "phys_bits", "hole64", "max-ram", "max_ram", "cxl", "sgx"});
}

// Those that the trial needs. The others may open the VM's files and sockets.
std::vector<std::string> address_arguments(const Definition& definition) {
  std::vector<std::string> arguments;
  for (const QemuOption& option : options_in(definition.arguments())) {
    if (option.is({"-cpu"}) || moves_addresses(option))
      arguments.insert(arguments.end(), {option.name, option.value});
  }
  return arguments;
}

}  // namespace

std::int64_t sure_maxmem(const Definition& definition) {
  // No x86-64 has under 64 GiB of addresses. QEMU's hole takes at most 32, and it skips at most 5.
  constexpr std::int64_t kSure = std::int64_t{64 - 32 - 5} << 20U;
  const bool has_own = !definition.find(kOwnHole).empty() || !definition.find("cpu/maxphysaddr").empty() ||
                       std::ranges::any_of(options_in(definition.arguments()), moves_addresses);
  return has_own ? 0 : kSure;
}

std::string trial_definition(const Definition& definition, std::int64_t memory,
                             const std::vector<std::string>& more_arguments) {
  pugi::xml_document document;
  auto root = document.append_child("domain");
  root.append_copy(definition.root().attribute("type"));
  root.append_attribute("xmlns:qemu") = kQemuNamespace;
  root.append_child("name").text() = fmt::format("cotime-trial-{:08x}", std::random_device{}()).c_str();
  root.append_child("memory").text() = std::to_string(memory).c_str();
  auto vcpu = root.append_child("vcpu");
  vcpu.append_copy(definition.find("vcpu").attribute("cpuset"));
  vcpu.text() = 1;
  root.append_child("os").append_copy(definition.find("os/type"));
  auto cpu = root.append_copy(definition.find("cpu"));
  for (const char* of_many_vcpus : {"topology", "numa"}) cpu.remove_child(of_many_vcpus);

  auto devices = root.append_child("devices");
  devices.append_copy(definition.find("devices/emulator"));
  devices.append_copy(definition.find(kOwnHole).parent());
  auto command_line = root.append_child("qemu:commandline");
  for (const auto& arguments : {address_arguments(definition), more_arguments}) {
    for (const std::string& argument : arguments)
      command_line.append_child("qemu:arg").append_attribute("value") = argument.c_str();
  }
  std::ostringstream text;
  document.save(text);
  return text.str();
}

// Of their values, since libvirt spells a definition in its own way.
std::string address_settings_digest(const Definition& definition) {
  const auto hole = definition.find(kOwnHole);
  const bool has_size = !hole.select_node("self::*[. != 0]").node().empty();
  const auto width = definition.find("cpu/maxphysaddr");
  const std::string settings =
      fmt::format("{} {} {} {} {}", hole.empty(), has_size ? kibibytes(hole, hole.text().get()) : 0,
                  width.attribute("bits").as_int(), width.attribute("limit").as_int(),
                  fmt::join(address_arguments(definition), " "));
  boost::crc_32_type crc;
  crc.process_bytes(settings.data(), settings.size());
  return fmt::format("{:08x}", crc.checksum());
}

void require_addresses_as_attached(const Definition& definition) {
  const auto note = definition.metadata().select_node("*[local-name() = 'addresses']").node();
  if (!note.empty() && address_settings_digest(definition) != note.text().get()) {
    throw BadInput(
        "its <pcihole64>, or another setting of its addresses, has changed since it was attached, so it may "
        "not start. Attach it again");
  }
}

}  // namespace cotime::vm
