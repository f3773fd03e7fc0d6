#include "hypervisor/attachment.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstdlib>
#include <set>

#include "common/base/errors.h"
#include "hypervisor/amounts.h"
#include "hypervisor/machine_fit.h"
#include "hypervisor/own_arguments.h"
#include "hypervisor/pmem_room.h"
#include "hypervisor/templates.h"

namespace cotime::vm {
namespace {

using regions::Carrier;

// The metadata lists each addition by one of these XPaths, as `added`.
constexpr const char* kFeature = "cpu/feature[@name='invtsc']";
constexpr const char* kTimer = "clock/timer[@name='tsc']";
constexpr const char* kFrequency = "clock/timer[@name='tsc']/@frequency";

// A child of <domain> that additions go into. If the VM lacked it, the metadata lists it as `made`.
struct Container {
  std::string path;
  std::string name;
  std::string start_tag;
};

Container plain_container(const char* name) { return {name, name, name}; }
Container clock_container() { return {"clock", "clock", "clock offset='utc'"}; }
Container command_line() {
  return {in_namespace(kQemuNamespace, "commandline"), "qemu:commandline",
          fmt::format("qemu:commandline xmlns:qemu='{}'", kQemuNamespace)};
}

std::int64_t own_tsc_hz(const Definition& definition) {
  const auto timer = definition.find(kTimer);
  const auto frequency = timer.attribute("frequency");
  return frequency.empty() ? 0 : whole_number(timer, frequency.value());
}

class Attacher {
 public:
  explicit Attacher(Definition& definition) : definition_(definition) {}

  // libvirt has an element for virtio-pmem, but version 9.0 cannot start a VM that has one. So that device
  // goes on QEMU's command line, which every version takes. So does an NVDIMM, whose element needs a NUMA
  // cell.
  void add_devices(const Devices& devices, const TrialStart& trial, bool keeps_places) {
    if (devices.carrier == Carrier::kIvshmem)
      return definition_.append(
          provide(plain_container("devices")),
          shmem_lines(devices, keeps_places ? std::vector<int>{} : slots_for_ivshmem(definition_)));
    auto lines = room_arguments(definition_, devices.carrier, trial);
    note("addresses", address_settings_digest(definition_));
    std::ranges::copy(qemu_arguments(devices), std::back_inserter(lines));
    if (devices.carrier == Carrier::kPmem) lines.back() += fmt::format(",addr={:#x}", free_slot(definition_));
    const auto parent = provide(command_line());
    const std::string_view name = parent.name();
    for (std::string& line : lines)
      line = fmt::format("<{}arg value='{}'/>", name.substr(0, name.find(':') + 1), line);
    definition_.append(parent, lines);
  }

  // Without invtsc the guest's kernel may give up the TSC. With it, QEMU saves a VM only at a fixed
  // frequency.
  void fix_tsc(std::int64_t tsc_hz) {
    const std::string policy = definition_.find(kFeature).attribute("policy").value();
    if (policy == "disable" || policy == "forbid") {
      throw BadInput(
          "this VM turns off the CPU feature invtsc, which cotime needs. Remove that with `virsh edit`");
    }
    if (definition_.find("cpu[model or @mode != 'custom']").empty()) {
      throw BadInput(
          "the VM names no CPU model, so libvirt would refuse the feature invtsc. Give it one, such as <cpu "
          "mode='host-passthrough'/>");
    }
    if (definition_.find(kFeature).empty()) {
      note("added", kFeature);
      definition_.append(definition_.find("cpu"), {"<feature policy='require' name='invtsc'/>"});
    }

    if (own_tsc_hz(definition_) != 0) return;
    if (tsc_hz == 0) {
      throw BadInput(
          "libvirt does not know this host's TSC frequency. If /proc/cpuinfo lacks nonstop_tsc, the host is "
          "unfit, and the VM would not start. Otherwise give it with --tsc-hz; `dmesg | grep tsc:` has it");
    }
    const bool has_timer = !definition_.find(kTimer).empty();
    note("added", has_timer ? kFrequency : kTimer);
    note("frequency", std::to_string(tsc_hz));
    if (!has_timer) definition_.append(provide(clock_container()), {"<timer name='tsc'/>"});
    definition_.add_attribute(definition_.find(kTimer), "frequency", std::to_string(tsc_hz));
  }

  void write_metadata(const Attachment& attachment) {
    const auto parent = provide(plain_container("metadata"));
    notes_.insert(notes_.begin(),
                  fmt::format("<cotime:vm xmlns:cotime='{}' version='2' regions='{}' may_change_epoch='{}'>",
                              kMetadataNamespace, attachment.regions.string(), attachment.may_change_epoch));
    notes_.emplace_back("</cotime:vm>");
    definition_.append(parent, notes_);
  }

 private:
  void note(std::string_view kind, std::string_view text) {
    notes_.push_back(fmt::format("  <cotime:{0}>{1}</cotime:{0}>", kind, text));
  }

  pugi::xml_node provide(const Container& container) {
    if (definition_.find(container.path).empty()) {
      note("made", container.name);
      definition_.append(definition_.root(), {fmt::format("<{}/>", container.start_tag)});
    }
    return definition_.find(container.path);
  }

  Definition& definition_;
  std::vector<std::string> notes_;
};

// What the metadata says of an attachment. Without a version it is from 0.4.0 or before, which noted less.
class Notes {
 public:
  explicit Notes(pugi::xml_node metadata) : has_version_(!metadata.attribute("version").empty()) {
    for (const auto& note : metadata.select_nodes("*")) {
      notes_.emplace_back(pugi::xpath_query("local-name()").evaluate_string(note),
                          pugi::xpath_query("normalize-space()").evaluate_string(note));
    }
  }

  [[nodiscard]] bool has_version() const { return has_version_; }
  [[nodiscard]] bool say(const std::string& kind, const std::string& text) const {
    return std::ranges::count(notes_, std::pair{kind, text}) != 0;
  }

 private:
  bool has_version_;
  std::vector<std::pair<std::string, std::string>> notes_;
};

std::set<long> pci_controllers(const Definition& definition) {
  std::set<long> indices;
  for (const auto& index : definition.root().select_nodes("devices/controller[@type='pci']/@index"))
    indices.insert(index.attribute().as_int());
  return indices;
}

// Each is taken back only if it is still as it was written. Otherwise it has become the user's.
void release_tsc(Definition& definition, const Notes& notes) {
  const auto remove_if_bare = [&](const std::string& path) {
    if (is_bare(definition.find(path))) definition.remove(definition.find(path));
  };
  if (notes.say("added", kFeature))
    remove_if_bare(fmt::format("{}[@policy='require' and count(@*)=2]", kFeature));
  if (!notes.say("added", kTimer) && !notes.say("added", kFrequency)) return;
  if (notes.has_version() && !notes.say("frequency", definition.find(kTimer).attribute("frequency").value()))
    return;
  definition.remove_attribute(definition.find(kTimer), "frequency");
  if (notes.say("added", kTimer)) remove_if_bare(fmt::format("{}[count(@*)=1]", kTimer));
}

// From the last one down, since libvirt would fill a gap in their numbers.
void remove_controllers(Definition& definition, const Notes& notes) {
  for (auto indices = pci_controllers(definition); !indices.empty(); indices.erase(*indices.rbegin())) {
    const long last = *indices.rbegin();
    const auto is_on_it = [last](const pugi::xpath_node& bus) {
      return std::strtol(bus.attribute().value(), nullptr, 0) == last;
    };
    const auto is_named = [name = fmt::format("pci.{}", last)](const std::string& argument) {
      return argument.find(name) != std::string::npos;
    };
    if (!notes.say("controller", std::to_string(last)) ||
        std::ranges::any_of(definition.root().select_nodes("devices/*/address[@type='pci']/@bus"),
                            is_on_it) ||
        std::ranges::any_of(definition.arguments(), is_named))
      return;
    definition.remove(definition.find(fmt::format("devices/controller[@type='pci' and @index={}]", last)));
  }
}

void remove_containers(Definition& definition, const Notes& notes) {
  for (const Container& container : {plain_container("metadata"), plain_container("devices"),
                                     plain_container("cpu"), clock_container(), command_line()}) {
    const auto element = definition.find(container.path);
    // XPath does not count the declaration of a namespace as an attribute.
    const bool as_made = notes.has_version()
                             ? notes.say("made", container.name) &&
                                   !element.select_node("@*[name() != 'offset' or . != 'utc']")
                             : !element.select_node("@*") && container.name != "devices";
    if (as_made && is_bare(element)) definition.remove(element);
  }
}

}  // namespace

void attach(Definition& definition, const Attachment& attachment) {
  const auto region = libvirt_alias(regions::guest_path(attachment.regions, definition.uuid_or_stand_in()));
  const auto ring = libvirt_alias(regions::ring_path(attachment.regions));
  if (!region || !ring) {
    throw BadInput("libvirt can use regions only from a plainly named folder directly in /dev/shm");
  }
  require_one_outcome(definition);
  // A VM that came from another host keeps its frequency.
  const std::int64_t earlier_hz = own_tsc_hz(definition);
  // The guest already knows its devices where libvirt has put them beside an earlier attachment's.
  const bool keeps_places = !definition
                                 .find(fmt::format("devices/shmem[@name='{}' and not(address/@bus='0x00')]",
                                                   ring->filename().string()))
                                 .empty();
  detach(definition);
  require_fit(definition, attachment.carrier);
  require_tsc_as_defined(definition);

  Attacher attacher(definition);
  attacher.add_devices({.carrier = attachment.carrier, .region = *region, .ring = *ring}, attachment.trial,
                       keeps_places);
  if (definition.is_kvm()) {
    attacher.fix_tsc(earlier_hz != 0 && !attachment.tsc_hz_is_chosen ? earlier_hz : attachment.tsc_hz);
  }
  attacher.write_metadata(attachment);
}

bool detach(Definition& definition) {
  const std::string before = definition.xml();
  const Notes notes(definition.metadata());
  if (has_pmem(definition) && !definition.metadata().empty() && !notes.has_version())
    remove_room_in_elements(definition, notes.say("added", "maxMemory"), notes.say("added", "cpu/numa"));
  remove_room_arguments(definition);
  definition.remove_devices();
  remove_controllers(definition, notes);
  release_tsc(definition, notes);
  definition.remove(definition.metadata());
  if (definition.xml() == before) return false;
  remove_containers(definition, notes);
  return true;
}

bool claim_controllers(Definition& kept, const Definition& given) {
  const std::set<long> before = pci_controllers(given);
  std::vector<std::string> notes;
  for (const long index : pci_controllers(kept)) {
    if (!before.contains(index))
      notes.push_back(fmt::format("<cotime:controller>{}</cotime:controller>", index));
  }
  if (notes.empty() || kept.metadata().empty()) return false;
  kept.append(kept.metadata(), notes);
  return true;
}

std::int64_t fixed_tsc_hz(const Definition& definition) {
  return definition.is_kvm() ? own_tsc_hz(definition) : 0;
}

bool lacks_tsc_hz(const Definition& definition) { return definition.is_kvm() && own_tsc_hz(definition) == 0; }

bool attached_alike(const Definition& one, const Definition& other) {
  return one.devices() == other.devices() && one.may_change_epoch() == other.may_change_epoch() &&
         (!one.devices() || own_tsc_hz(one) == own_tsc_hz(other));
}

void require_plausible_tsc_hz(std::int64_t tsc_hz) {
  constexpr std::int64_t kLeastHz = 100'000'000;
  constexpr std::int64_t kMostHz = 100'000'000'000;
  if (tsc_hz != 0 && (tsc_hz < kLeastHz || tsc_hz > kMostHz))
    throw BadInput(fmt::format("--tsc-hz must be from {} to {}", kLeastHz, kMostHz));
}

std::int64_t host_tsc_hz(const std::string& capabilities) {
  pugi::xml_document document;
  document.load_string(capabilities.c_str());
  return document.select_node("capabilities/host/cpu/counter[@name='tsc']/@frequency").attribute().as_llong();
}

}  // namespace cotime::vm
