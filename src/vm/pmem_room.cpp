#include "vm/pmem_room.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <optional>

#include "base/errors.h"
#include "transport/device.h"
#include "vm/amounts.h"

namespace cotime::vm {
namespace {

// Amounts are in KiB, as libvirt's are.
constexpr std::int64_t kMebibyte = 1 << 10;
constexpr std::int64_t kGibibyte = 1 << 20;
constexpr std::int64_t kDevice = transport::kPmemFileSize >> 10U;

// A DIMM needs a slot, and QEMU takes no virtio-mem device at an address that is not aligned.
constexpr std::string_view kNoSlots = "slots=0,maxmem=";
constexpr std::string_view kNoVirtioMem = "virtio-mem.memaddr=1";
constexpr std::size_t kRoomArguments = 4;

std::int64_t amount_in(pugi::xml_node element) {
  return element.empty() ? 0 : kibibytes(element, element.text().get());
}

std::int64_t memory_in_cells(const Definition& definition) {
  std::int64_t total = 0;
  for (const auto& cell : definition.root().select_nodes("cpu/numa/cell[@memory]"))
    total += kibibytes(cell.node(), cell.node().attribute("memory").value());
  return total;
}

// libvirt goes by the NUMA cells, if they have sizes.
std::int64_t memory_of(const Definition& definition) {
  if (const std::int64_t total = memory_in_cells(definition); total != 0) return total;
  if (definition.find("memory").empty()) throw BadInput("the VM has no <memory>");
  return amount_in(definition.find("memory"));
}

std::optional<std::size_t> find_room(const std::vector<std::string>& arguments) {
  for (std::size_t at = 0; at + kRoomArguments <= arguments.size(); ++at) {
    if (arguments[at] == "-m" && arguments[at + 1].starts_with(kNoSlots) && arguments[at + 3] == kNoVirtioMem)
      return at;
  }
  return std::nullopt;
}

void require_no_memory_device(const Definition& definition) {
  if (!definition.find("devices/memory").empty()) {
    throw BadInput(
        "libvirt 9.0 cannot start a VM that has both a memory device and virtio-pmem. Use --carrier ivshmem");
  }
}

// Room costs only addresses, so there is enough for the VM to grow into, unless it is short of those.
std::int64_t room_above(const Definition& definition, std::int64_t memory) {
  constexpr std::int64_t kToGrowInto = 16 * kGibibyte;
  constexpr std::int64_t kForPci = 36 * kGibibyte;
  constexpr int kFewestBits = 39;  // Of a processor's physical addresses.
  const int bits = definition.find("cpu/maxphysaddr").attribute("bits").as_int(kFewestBits);
  const bool fits = static_cast<double>(memory + kToGrowInto + kForPci) <= std::ldexp(1.0 / 1024, bits);
  return fits && definition.find("os/type[@arch = 'i686']").empty() ? kToGrowInto : kGibibyte;
}

bool cell_is_as_added(const Definition& definition) {
  const auto cell = definition.find(
      "cpu/numa[count(* | comment()) = 1 and not(normalize-space())]/cell[count(@id | @cpus | @memory | "
      "@unit) "
      "= count(@*)]");
  const std::string cpus = cell.attribute("cpus").value();
  const int vcpus = definition.find("vcpu").text().as_int(1);
  return is_bare(cell) && (cpus == fmt::format("0-{}", vcpus - 1) || (vcpus == 1 && cpus == "0")) &&
         memory_in_cells(definition) == amount_in(definition.find("memory"));
}

}  // namespace

bool has_pmem(const Definition& definition) {
  const auto devices = definition.devices();
  return devices && devices->carrier == transport::Carrier::kPmem;
}

std::vector<std::string> room_arguments(const Definition& definition) {
  require_no_memory_device(definition);
  for (const std::string& argument : definition.arguments()) {
    const auto names = [&](const char* word) { return argument.find(word) != std::string::npos; };
    if (argument == "-m" || argument == "--m" ||
        std::ranges::any_of(std::array{"pc-dimm", "nvdimm", "virtio-mem", "memory.max-size"}, names)) {
      throw BadInput(
          fmt::format("the VM's own argument {:?} to QEMU arranges its memory, as the pmem carrier must. Use "
                      "--carrier ivshmem",
                      argument));
    }
  }
  const std::int64_t memory = std::max(memory_of(definition), amount_in(definition.find("maxMemory")));
  return {"-m", fmt::format("{}{}M", kNoSlots, (memory + room_above(definition, memory)) / kMebibyte),
          "-global", std::string{kNoVirtioMem}};
}

void remove_room_arguments(Definition& definition) {
  if (const auto first = find_room(definition.arguments()))
    definition.remove_arguments(*first, kRoomArguments);
}

// They noted no sizes, so an edit shows only as something that they would not have written.
void remove_room_in_elements(Definition& definition, bool added_most, bool added_cell) {
  const auto most = definition.find("maxMemory");
  const std::int64_t without_device = amount_in(most) - kDevice;
  const bool in_kibibytes = !most.select_node("@unit[. != 'KiB']");
  if (added_most) {
    if (without_device == memory_of(definition) && most.attribute("slots").as_int() == 1 &&
        definition.find("devices/memory").empty())
      definition.remove(most);
  } else if (in_kibibytes && amount_in(most) % kGibibyte != 0 && without_device >= memory_of(definition)) {
    definition.set_content(most, std::to_string(without_device));
  }
  constexpr const char* kNeedsCell =
      "maxMemory | numatune/memnode | memoryBacking/hugepages/page[@nodeset] | devices/*/target/node";
  if (added_cell && cell_is_as_added(definition) && definition.find(kNeedsCell).empty())
    definition.remove(definition.find("cpu/numa"));
}

void require_sound_room(const Definition& definition) {
  if (!has_pmem(definition)) return;
  require_no_memory_device(definition);
  const auto arguments = definition.arguments();
  const std::int64_t needed = memory_of(definition) + kDevice;
  if (const auto first = find_room(arguments)) {
    const char* most = &arguments[*first + 1][kNoSlots.size()];
    if (std::strtoll(most, nullptr, 10) < (needed + kMebibyte - 1) / kMebibyte)
      throw BadInput(
          "its memory has outgrown the room for cotime's device, so it cannot start. Attach it again");
  } else if (amount_in(definition.find("maxMemory")) > needed) {
    throw BadInput(
        "if memory is plugged into it, libvirt 9.0 ends it when libvirtd next starts. Attach it again, then "
        "shut "
        "it down and start it");
  }
}

}  // namespace cotime::vm
