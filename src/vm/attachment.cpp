#include "vm/attachment.h"

#include <fmt/format.h>

#include "base/errors.h"
#include "vm/amounts.h"

namespace cotime::vm {
namespace {

using transport::Carrier;

constexpr const char* kTimer = "clock/timer[@name='tsc']";

pugi::xml_node find(const Definition& definition, const char* path) {
  return definition.root().select_node(path).node();
}

// Each addition is listed in the metadata by its XPath, so that it can be taken out again.
void note_addition(const Definition& definition, const char* path) {
  definition.metadata().append_child("cotime:added").text() = path;
}

std::int64_t own_tsc_hz(const Definition& definition) {
  const auto timer = find(definition, kTimer);
  const auto frequency = timer.attribute("frequency");
  return frequency.empty() ? 0 : whole_number(timer, frequency.value());
}

// libvirt goes by the NUMA cells, if they have sizes.
std::int64_t kibibytes_of_memory(const Definition& definition) {
  std::int64_t total = 0;
  for (const auto& cell : definition.root().select_nodes("cpu/numa/cell[@memory]"))
    total += kibibytes(cell.node(), cell.node().attribute("memory").value());
  if (total != 0) return total;
  const auto memory = definition.root().child("memory");
  if (memory.empty()) throw BadInput("the VM has no <memory>");
  return kibibytes(memory, memory.text().get());
}

void count_pmem(const Definition& definition, int devices) {
  const auto most = definition.root().child("maxMemory");
  if (most.empty()) return;
  most.text() = kibibytes(most, most.text().get()) + devices * std::int64_t{transport::kPmemFileSize >> 10U};
  most.attribute("unit") = "KiB";
}

// QEMU needs room for more memory, which libvirt gives only to a VM that has a NUMA cell.
void make_room_for_pmem(Definition& definition) {
  if (!find(definition, "devices/memory").empty()) {
    throw BadInput(
        "libvirt 9.0 cannot start a VM that has both a memory device and virtio-pmem. Use --carrier ivshmem");
  }
  auto root = definition.root();
  const std::int64_t memory = kibibytes_of_memory(definition);
  const auto vcpus = root.child("vcpu");
  if (find(definition, "cpu/numa").empty()) {
    note_addition(definition, "cpu/numa");
    auto cell = definition.container("cpu").append_child("numa").append_child("cell");
    cell.append_attribute("id") = 0;
    cell.append_attribute("cpus") =
        fmt::format("0-{}", vcpus.empty() ? 0 : whole_number(vcpus, vcpus.text().get()) - 1).c_str();
    cell.append_attribute("memory") = memory;
  }
  if (root.child("maxMemory").empty()) {
    note_addition(definition, "maxMemory");
    auto most = root.append_child("maxMemory");
    most.append_attribute("slots") = 1;
    most.text() = memory;
  }
  count_pmem(definition, +1);
}

// Without invtsc the guest's kernel may give up the TSC. With it, QEMU saves a VM only at a fixed frequency.
void fix_tsc(Definition& definition, std::int64_t tsc_hz) {
  constexpr const char* kFeature = "cpu/feature[@name='invtsc']";
  auto feature = find(definition, kFeature);
  const std::string_view policy = feature.attribute("policy").value();
  if (policy == "disable" || policy == "forbid") {
    throw BadInput(
        "this VM turns off the CPU feature invtsc, which cotime needs. Remove that with `virsh edit`");
  }
  if (!definition.root().select_node("cpu[model or @mode != 'custom']")) {
    throw BadInput(
        "the VM names no CPU model, so libvirt would refuse the feature invtsc. Give it one, such as <cpu "
        "mode='host-passthrough'/>");
  }
  if (feature.empty()) {
    note_addition(definition, kFeature);
    feature = definition.container("cpu").append_child("feature");
    feature.append_attribute("policy") = "require";
    feature.append_attribute("name") = "invtsc";
  }

  auto timer = find(definition, kTimer);
  if (!timer.attribute("frequency").empty()) return;
  if (tsc_hz == 0) {
    throw BadInput(
        "libvirt does not know this host's TSC frequency. If /proc/cpuinfo lacks nonstop_tsc, the host is "
        "unfit, and the VM would not start. Otherwise give it with --tsc-hz; `dmesg | grep tsc:` has it");
  }
  note_addition(definition, timer.empty() ? kTimer : "clock/timer[@name='tsc']/@frequency");
  if (timer.empty()) {
    timer = definition.container("clock").append_child("timer");
    timer.append_attribute("name") = "tsc";
  }
  timer.append_attribute("frequency") = tsc_hz;
}

}  // namespace

void attach(Definition& definition, const Attachment& attachment) {
  const auto region = libvirt_alias(transport::guest_path(attachment.regions, definition.uuid_or_stand_in()));
  const auto ring = libvirt_alias(transport::ring_path(attachment.regions));
  if (!region || !ring) {
    throw BadInput("libvirt can use regions only from a plainly named folder directly in /dev/shm");
  }
  // A VM that came from another host keeps its frequency.
  const std::int64_t earlier_hz = own_tsc_hz(definition);
  detach(definition);

  auto metadata = definition.container("metadata").append_child(kMetadataElement);
  metadata.append_attribute("xmlns:cotime") = kMetadataNamespace;
  metadata.append_attribute("regions") = attachment.regions.c_str();
  metadata.append_attribute("may_change_epoch") = attachment.may_change_epoch;

  if (attachment.carrier == Carrier::kPmem) make_room_for_pmem(definition);
  definition.add_devices({.carrier = attachment.carrier, .region = *region, .ring = *ring});
  if (definition.is_kvm()) fix_tsc(definition, earlier_hz != 0 ? earlier_hz : attachment.tsc_hz);
}

bool detach(Definition& definition) {
  const std::string before = definition.xml();
  const auto metadata = definition.metadata();
  const auto devices = definition.devices();
  if (devices && devices->carrier == Carrier::kPmem && !metadata.empty()) count_pmem(definition, -1);
  definition.remove_devices();
  // Memory devices that came later stand on the room that was made.
  const bool keep_room = !find(definition, "devices/memory").empty();
  for (const auto added : metadata.children("cotime:added")) {
    const std::string path = added.child_value();
    if (keep_room && (path == "cpu/numa" || path == "maxMemory")) continue;
    const auto found = definition.root().select_node(path.c_str());
    found.parent().remove_attribute(found.attribute());
    found.parent().remove_child(found.node());
  }
  auto all_metadata = metadata.parent();
  all_metadata.remove_child(metadata);
  if (!all_metadata.select_node("*")) definition.root().remove_child(all_metadata);
  return definition.xml() != before;
}

bool lacks_tsc_hz(const Definition& definition) { return definition.is_kvm() && own_tsc_hz(definition) == 0; }

bool attached_alike(const Definition& one, const Definition& other) {
  return one.devices() == other.devices() && one.may_change_epoch() == other.may_change_epoch() &&
         (!one.devices() || own_tsc_hz(one) == own_tsc_hz(other));
}

std::int64_t host_tsc_hz(const std::string& capabilities) {
  pugi::xml_document document;
  document.load_string(capabilities.c_str());
  return document.select_node("capabilities/host/cpu/counter[@name='tsc']/@frequency").attribute().as_llong();
}

}  // namespace cotime::vm
