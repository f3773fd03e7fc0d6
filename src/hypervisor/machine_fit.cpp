#include "hypervisor/machine_fit.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <optional>
#include <regex>
#include <set>

#include "common/base/errors.h"
#include "hypervisor/own_arguments.h"

namespace cotime::vm {
namespace {

std::string machine_of(const Definition& definition) {
  return definition.find("os/type").attribute("machine").value();
}

bool ends_acpi(const QemuOption& option) {
  const auto properties = option.properties();
  return option.is({"-no-acpi"}) || (option.is({"-machine", "-M"}) && properties.contains("acpi") &&
                                     properties.at("acpi") != "auto" && !is_on(properties.at("acpi")));
}

// The devices that libvirt may yet give an address.
std::size_t unplaced_devices(const Definition& definition) {
  constexpr const char* kOnPci =
      "devices/*[not(address[@slot or @type != 'pci'] or @model = 'none')][self::interface or self::video or "
      "self::sound or self::rng or self::filesystem or self::watchdog or self::shmem or self::vsock or "
      "self::crypto or self::memballoon or self::hostdev[@type = 'pci' or @type = 'mdev'] or "
      "self::controller[not(@model = 'pci-root' or @model = 'pcie-root' or @type = 'ide' or @type = 'fdc')] "
      "or @bus = 'virtio' or "
      "target[@bus = 'virtio' or @type = 'pci-serial'] or self::disk[starts-with(target/@dev, 'vd')]]";
  // libvirt adds these to a file by itself: a balloon, a display, and controllers for USB, disks and
  // channels.
  constexpr std::size_t kImplied = 6;
  const bool from_libvirt =
      !definition.find("devices/controller[@model = 'pci-root' or @model = 'pcie-root']").empty() &&
      !definition.find("devices/memballoon").empty();
  return definition.root().select_nodes(kOnPci).size() + (from_libvirt ? 0 : kImplied);
}

struct RootBus {
  std::optional<long> ours;  // The slot of the pmem device.
  std::set<long> taken;      // By the others.
  std::size_t unplaced = 0;
};

// Whatever follows "addr" is taken for a slot, on whichever bus or option: one too many costs nothing. As
// text it is the slot in hexadecimal, and as a number of JSON it is the slot times 8, plus the function.
std::set<long> slots_named(const std::string& text) {
  static const std::regex address(
      R"re(\baddr(?:["']\s{0,9}:\s{0,9}(\d{1,9})|(?:=|,value=|["'][\s:]{1,19}["'])((?:0x)?[0-9a-f]{1,9})))re",
      std::regex::icase);
  std::set<long> slots;
  for (std::sregex_iterator match(text.begin(), text.end(), address); match != std::sregex_iterator{};
       ++match)
    slots.insert((*match)[1].matched ? std::stol((*match)[1]) / 8 : std::stol((*match)[2], nullptr, 16));
  return slots;
}

RootBus root_bus_of(const Definition& definition) {
  const bool has_root_ports = machine_of(definition).find("q35") != std::string::npos;
  RootBus bus{.unplaced = has_root_ports ? 0 : unplaced_devices(definition)};
  for (const auto& found : definition.root().select_nodes("devices/*/address[@type='pci']")) {
    const auto number = [&](const char* part) {
      return std::strtol(found.node().attribute(part).value(), nullptr, 0);
    };
    if (number("bus") == 0) bus.taken.insert(number("slot"));
  }
  for (const QemuOption& option : options_in(definition.arguments())) {
    const std::set<long> slots = slots_named(option.value);
    if (option.mentions({fmt::format(",memdev={},", kRegionBackend)})) {
      if (!slots.empty()) bus.ours = *slots.begin();
      continue;
    }
    bus.taken.insert(slots.begin(), slots.end());
    if (slots.empty() && option.is({"-device", "-net", "-nic", "-drive", "-audio", "-vga", "-usb"}))
      ++bus.unplaced;
  }
  const std::string overrides = in_namespace(kQemuNamespace, "override") + "//*[@name='addr']";
  for (const auto& property : definition.root().select_nodes(overrides.c_str())) {
    const bool is_text = std::string_view{property.node().attribute("type").value()} == "string";
    bus.taken.merge(slots_named(
        fmt::format("addr{}{}", is_text ? "=" : "\":", property.node().attribute("value").value())));
  }
  return bus;
}

// From the highest down. libvirt fills the root bus from below, and keeps the slots above for the chipset.
std::vector<int> free_slots(const Definition& definition) {
  constexpr int kHighest = 0x19;
  constexpr int kLowest = 2;
  const RootBus bus = root_bus_of(definition);
  std::vector<int> slots;
  for (int slot = kHighest; slot >= kLowest; --slot) {
    if (!bus.taken.contains(slot)) slots.push_back(slot);
  }
  slots.resize(slots.size() - std::min(slots.size(), bus.unplaced));
  return slots;
}

// libvirt puts a new bridge on the first spare root port, and the firmware then numbers all later buses anew.
bool has_spare_port_before_a_device(const Definition& definition) {
  std::set<long> used{0};
  for (const auto& bus : definition.root().select_nodes("devices/*/address[@type='pci']/@bus"))
    used.insert(std::strtol(bus.attribute().value(), nullptr, 0));
  return std::ranges::any_of(
      definition.root().select_nodes("devices/controller[@model='pcie-root-port']/@index"),
      [&](const pugi::xpath_node& port) {
        const long bus = port.attribute().as_int();
        return !used.contains(bus) && bus < *used.rbegin();
      });
}

}  // namespace

void require_fit(const Definition& definition, regions::Carrier carrier) {
  if (const std::string arch = definition.find("os/type").attribute("arch").as_string("x86_64");
      arch != "x86_64" && arch != "i686")
    throw BadInput(fmt::format("the VM's architecture is {:?}, and cotime runs only on x86", arch));
  const std::string machine = machine_of(definition);
  const auto is = [&](const char* start) { return machine.starts_with(start); };
  if (std::ranges::any_of(std::array{"microvm", "isapc", "xenpv", "none", "x-remote"}, is))
    throw BadInput(fmt::format("the machine type {:?} has no PCI bus for cotime's device", machine));
  if (carrier != regions::Carrier::kIvshmem &&
      std::ranges::any_of(std::array{"pc-0.", "pc-1.", "pc-i440fx-1.", "pc-i440fx-2.0"}, is)) {
    throw BadInput(
        fmt::format("the machine type {:?} is too old for the {} carrier. Give it a newer one, or use "
                    "--carrier ivshmem",
                    machine, name(carrier)));
  }
  if (carrier == regions::Carrier::kNvdimm && definition.find("features/acpi").empty())
    throw BadInput("a guest finds an NVDIMM only through ACPI. Add <acpi/> to the VM's <features>");
  if (carrier == regions::Carrier::kNvdimm &&
      std::ranges::any_of(options_in(definition.arguments()), ends_acpi))
    throw BadInput("a guest finds an NVDIMM only through ACPI, which an argument of the VM's own turns off");
  if (!definition.find("seclabel[@model = 'dac' and @type = 'none']").empty()) {
    throw BadInput(
        "with <seclabel type='none' model='dac'/>, libvirt does not say whom QEMU runs as, so it could not "
        "be "
        "let into its region. Name that user: <seclabel type='static' model='dac' "
        "relabel='no'><label>USER:GROUP</label></seclabel>");
  }
}

std::vector<int> slots_for_ivshmem(const Definition& definition) {
  const bool would_move = unplaced_devices(definition) != 0 || has_spare_port_before_a_device(definition);
  return would_move ? free_slots(definition) : std::vector<int>{};
}

int free_slot(const Definition& definition) {
  const std::vector<int> slots = free_slots(definition);
  if (slots.empty()) throw BadInput("this VM's root PCI bus may have no free slot. Use --carrier ivshmem");
  return slots.front();
}

void require_own_slot(const Definition& definition) {
  if (const RootBus bus = root_bus_of(definition); bus.ours && bus.taken.contains(*bus.ours))
    throw BadInput("another device has the PCI slot of cotime's, so it cannot start. Attach it again");
}

}  // namespace cotime::vm
