#include "vm/pmem_room.h"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <optional>
#include <utility>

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

constexpr const char* kOwnHole = "devices/controller/pcihole64";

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

// Whether QEMU surely finds addresses for that much room, given that it starts the VM without any.
bool has_addresses(const Definition& definition, std::int64_t memory, std::int64_t room) {
  constexpr std::int64_t kUsualHole = 32 * kGibibyte;  // For PCI devices. It comes last.
  constexpr std::int64_t kGaps = 4 * kGibibyte;        // Below 4 GiB, and for alignment.
  constexpr int kFewestBits = 39;                      // Of a processor's physical addresses.
  const auto own_hole = definition.find(kOwnHole);
  const bool is_off = !own_hole.select_node("self::*[. = 0]").node().empty();
  const std::int64_t own_size = is_off ? 0 : amount_in(own_hole);
  const std::int64_t used = memory + (own_hole.empty() ? kUsualHole : own_size);
  const int bits = definition.find("cpu/maxphysaddr").attribute("bits").as_int(kFewestBits);
  const auto fits = [bits](std::int64_t end_with, std::int64_t end_without) {
    return static_cast<double>(end_with) <= std::ldexp(1.0 / 1024, bits) ||
           std::cmp_less_equal(end_with, std::bit_ceil(static_cast<std::uint64_t>(end_without)));
  };
  // AMD reserves the addresses from there to 1 TiB, so QEMU moves a VM that reaches them above that.
  const auto on_amd = [](std::int64_t end) { return end > 1012 * kGibibyte ? end + 1024 * kGibibyte : end; };
  const std::int64_t end = used + room + kGaps;
  return fits(end, used) && fits(on_amd(end), on_amd(used));
}

void require_addresses(const Definition& definition, std::int64_t memory, std::int64_t room) {
  if (!definition.find(kOwnHole).empty() && !has_addresses(definition, memory, room)) {
    throw BadInput(
        "the VM's <pcihole64> may leave no addresses for the pmem device, so that it cannot start. Make that "
        "smaller and attach it, or use --carrier ivshmem");
  }
}

// Room costs only addresses, so there is enough for the VM to grow into, unless it is short of those.
std::int64_t room_above(const Definition& definition, std::int64_t memory) {
  constexpr std::int64_t kToGrowInto = 16 * kGibibyte;
  require_addresses(definition, memory, kGibibyte);
  const bool is_narrow = !definition.find("os/type[@arch = 'i686'] | cpu/maxphysaddr[@bits < 36]").empty();
  return !is_narrow && has_addresses(definition, memory, kToGrowInto) ? kToGrowInto : kGibibyte;
}

// <memory> and <vcpu> may have been edited since. `most_agrees` if the added <maxMemory> still fits the cell.
bool cell_is_as_added(const Definition& definition, bool most_agrees) {
  const auto cell = definition.find(
      "cpu/numa[count(* | comment()) = 1 and not(normalize-space())]/cell[count(@id | @cpus | @memory | "
      "@unit) "
      "= count(@*)]");
  const std::string cpus = cell.attribute("cpus").value();
  const bool from_first =
      cpus == "0" || (cpus.starts_with("0-") && cpus.find_first_not_of("0123456789", 2) == std::string::npos);
  return is_bare(cell) && from_first &&
         (most_agrees || memory_in_cells(definition) == amount_in(definition.find("memory")));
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

std::vector<std::string> paths_to_room_arguments() {
  const std::string last = fmt::format("*/*[@value='{}']", kNoVirtioMem);
  std::vector<std::string> paths(kRoomArguments - 1, last + "/preceding-sibling::*[@value][1]");
  paths.push_back(last);
  return paths;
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
  const bool most_agrees = added_most && without_device == memory_of(definition);
  if (added_most) {
    if (most_agrees && most.attribute("slots").as_int() == 1 && definition.find("devices/memory").empty())
      definition.remove(most);
  } else if (in_kibibytes && amount_in(most) % kGibibyte != 0 && without_device >= memory_of(definition)) {
    definition.set_content(most, std::to_string(without_device));
  }
  constexpr const char* kNeedsCell =
      "maxMemory | numatune/memnode | memoryBacking/hugepages/page[@nodeset] | devices/*/target/node";
  if (added_cell && cell_is_as_added(definition, most_agrees) && definition.find(kNeedsCell).empty())
    definition.remove(definition.find("cpu/numa"));
}

void require_sound_room(const Definition& definition) {
  if (!has_pmem(definition)) return;
  require_no_memory_device(definition);
  const auto arguments = definition.arguments();
  const std::int64_t needed = memory_of(definition) + kDevice;
  if (const auto first = find_room(arguments)) {
    const std::int64_t most = std::strtol(&arguments[*first + 1][kNoSlots.size()], nullptr, 10);
    if (most < (needed + kMebibyte - 1) / kMebibyte)
      throw BadInput(
          "its memory has outgrown the room for cotime's device, so it cannot start. Attach it again");
    const std::int64_t room = std::min(most, INT64_MAX / kGibibyte) * kMebibyte - memory_of(definition);
    require_addresses(definition, memory_of(definition), room);
  } else if (amount_in(definition.find("maxMemory")) > needed) {
    throw BadInput(
        "if memory is plugged into it, libvirt 9.0 ends it when libvirtd next starts. Attach it again, then "
        "shut "
        "it down and start it");
  }
}

}  // namespace cotime::vm
