#include "hypervisor/pmem_room.h"

#include <fmt/format.h>

#include <algorithm>
#include <optional>

#include "common/base/errors.h"
#include "hypervisor/amounts.h"
#include "hypervisor/own_arguments.h"
#include "protocol/transport/device.h"

namespace cotime::vm {
namespace {

// Amounts are in KiB, as libvirt's are.
constexpr std::int64_t kMebibyte = 1 << 10;
constexpr std::int64_t kGibibyte = 1 << 20;
constexpr std::int64_t kDevice = regions::kPmemFileSize >> 10U;

// A DIMM needs a slot, of which there is none to spare. And QEMU takes no virtio-mem device at an address
// that is not aligned.
constexpr std::string_view kNoSlots = "slots=0,maxmem=";
constexpr std::string_view kSlotForNvdimm = "slots=1,maxmem=";
static_assert(kNoSlots.size() == kSlotForNvdimm.size());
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
    const bool has_slots =
        arguments[at + 1].starts_with(kNoSlots) || arguments[at + 1].starts_with(kSlotForNvdimm);
    if (arguments[at] == "-m" && has_slots && arguments[at + 3] == kNoVirtioMem) return at;
  }
  return std::nullopt;
}

void require_no_memory_device(const Definition& definition) {
  if (!definition.find("devices/memory").empty()) {
    throw BadInput(
        "libvirt 9.0 cannot start a VM that has both a memory device and virtio-pmem. Use --carrier ivshmem");
  }
}

void require_no_memory_argument(const std::vector<std::string>& own_arguments) {
  for (const QemuOption& option : options_in(own_arguments)) {
    if (option.is({"-m"}) || option.mentions({"pc-dimm", "nvdimm", "virtio-mem"}) ||
        (option.is({"-machine", "-M"}) && option.mentions({"memory."}))) {
      throw BadInput(
          fmt::format("the VM's own argument {} {:?} arranges its memory, as the pmem carrier must. Use "
                      "--carrier ivshmem",
                      option.name, option.value));
    }
  }
}

std::vector<std::string> arguments_for(regions::Carrier carrier, std::int64_t most) {
  const std::string_view slots = carrier == regions::Carrier::kNvdimm ? kSlotForNvdimm : kNoSlots;
  return {"-m", fmt::format("{}{}M", slots, most / kMebibyte), "-global", std::string{kNoVirtioMem}};
}

// QEMU's maxmem. It cannot be given relative to the memory, so there is room to grow into, where that fits.
std::int64_t most_memory(const Definition& definition, regions::Carrier carrier, const TrialStart& trial) {
  constexpr std::int64_t kToGrowInto = 16 * kGibibyte;
  constexpr std::int64_t kLeast = kGibibyte;  // QEMU rounds up to this.
  const std::int64_t memory = memory_of(definition);
  const std::int64_t planned = std::max(memory, amount_in(definition.find("maxMemory")));
  if (const std::int64_t sure = sure_maxmem(definition); planned + kLeast <= sure)
    return std::min(planned + kToGrowInto, sure);

  std::string refusal;
  try {
    for (const std::int64_t most : {planned + kToGrowInto, memory + kLeast}) {
      refusal = trial(trial_definition(definition, memory, arguments_for(carrier, most)));
      if (refusal.empty()) return most;
    }
  } catch (const std::runtime_error& error) {
    throw BadInput(
        fmt::format("only QEMU can tell whether this VM has addresses left for the pmem device. Attach it on "
                    "its host, or "
                    "use --carrier ivshmem. The trial failed: {}",
                    error.what()));
  }
  throw BadInput(
      fmt::format("QEMU does not start a VM like this one with room for the pmem device. If it is short of "
                  "addresses, make "
                  "its memory or its <pcihole64> smaller. Or use --carrier ivshmem. The trial failed: {}",
                  refusal));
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
  return devices && devices->carrier != regions::Carrier::kIvshmem;
}

std::vector<std::string> room_arguments(const Definition& definition, regions::Carrier carrier,
                                        const TrialStart& trial) {
  require_no_hidden_options(definition);
  require_no_memory_device(definition);
  require_no_memory_argument(definition.arguments());
  return arguments_for(carrier, most_memory(definition, carrier, trial));
}

std::string cost_of_room(const Definition& definition) {
  if (!has_pmem(definition)) return "";
  if (!definition.find("maxMemory").empty()) {
    return "has <maxMemory>, but no memory can be plugged into it beside the pmem carrier, since libvirt 9.0 "
           "would then end the VM. If it needs that, use --carrier ivshmem";
  }
  // A larger VM has memory above 4 GiB, and so has the buffer anyway. See journal/pmem-room.md.
  constexpr std::int64_t kMostBelow4GiB = 3584 * kMebibyte;
  if (memory_of(definition) >= kMostBelow4GiB) return "";
  return "is small enough that the pmem carrier may cost it 64 MiB, which Linux sets aside as a bounce "
         "buffer. "
         "Unless it can spare that, give its kernel the argument numa=noacpi, or use --carrier ivshmem";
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
    if (most > sure_maxmem(definition) / kMebibyte) require_addresses_as_attached(definition);
    Definition without_ours(definition.xml());
    remove_room_arguments(without_ours);
    without_ours.remove_devices();
    require_no_memory_argument(without_ours.arguments());
  } else if (amount_in(definition.find("maxMemory")) > needed) {
    throw BadInput(
        "if memory is plugged into it, libvirt 9.0 ends it when libvirtd next starts. Attach it again, then "
        "shut "
        "it down and start it");
  }
}

}  // namespace cotime::vm
