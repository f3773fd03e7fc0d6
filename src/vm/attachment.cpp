#include "vm/attachment.h"

#include <fmt/format.h>

#include "base/errors.h"
#include "transport/device.h"

namespace cotime::vm {
namespace {

using transport::Carrier;

constexpr auto kPmemKibibytes = static_cast<long long>(transport::kPmemFileSize >> 10U);

// Edits a domain, and lists each addition in the metadata by its XPath, so that it can be taken out again.
class Editor {
 public:
  explicit Editor(const Definition& definition)
      : root_(definition.root()), metadata_(definition.metadata()) {}

  [[nodiscard]] pugi::xml_node find(const char* path) const { return root_.select_node(path).node(); }

  // Creates the element unless it exists. An empty one means what none does, so it is not listed.
  pugi::xml_node container(const char* name) {
    return root_.child(name).empty() ? root_.append_child(name) : root_.child(name);
  }

  pugi::xml_node add(pugi::xml_node parent, const char* name, const char* path) {
    list(path);
    return parent.append_child(name);
  }

  void list(const char* path) { metadata_.append_child("cotime:added").text() = path; }

 private:
  pugi::xml_node root_;
  pugi::xml_node metadata_;
};

// libvirt prints every amount in KiB, and counts a pmem device as memory.
void count_pmem(pugi::xml_node root, int devices) {
  for (const char* name : {"memory", "maxMemory"}) {
    auto amount = root.child(name).text();
    amount = amount.as_llong() + devices * kPmemKibibytes;
  }
  auto slots = root.child("maxMemory").attribute("slots");
  slots = slots.as_int() + devices;
}

// libvirt takes a memory device only in a VM that has a NUMA cell, and room for more memory.
void make_room_for_pmem(const Definition& definition, Editor& editor) {
  const auto root = definition.root();
  const long long memory = root.child("memory").text().as_llong();
  if (editor.find("cpu/numa").empty()) {
    auto cell = editor.add(editor.container("cpu"), "numa", "cpu/numa").append_child("cell");
    cell.append_attribute("id") = 0;
    cell.append_attribute("cpus") = fmt::format("0-{}", root.child("vcpu").text().as_int(1) - 1).c_str();
    cell.append_attribute("memory") = memory;
  }
  if (root.child("maxMemory").empty()) {
    auto most = editor.add(root, "maxMemory", "maxMemory");
    most.append_attribute("slots") = 0;
    most.text() = memory;
  }
  count_pmem(root, +1);
}

// Without invtsc the guest's kernel may give up the TSC. With it, QEMU saves a VM only at a fixed frequency.
void fix_tsc(Editor& editor, std::int64_t tsc_hz) {
  const auto feature = editor.find("cpu/feature[@name='invtsc']");
  const std::string_view policy = feature.attribute("policy").value();
  if (feature.empty()) {
    auto added = editor.add(editor.container("cpu"), "feature", "cpu/feature[@name='invtsc']");
    added.append_attribute("policy") = "require";
    added.append_attribute("name") = "invtsc";
  } else if (policy == "disable" || policy == "forbid") {
    throw BadInput(
        "this VM turns off the CPU feature invtsc, which cotime needs. Remove that with `virsh edit`");
  }

  auto timer = editor.find("clock/timer[@name='tsc']");
  if (!timer.attribute("frequency").empty()) return;
  if (tsc_hz == 0) {
    throw BadInput(
        "libvirt does not know this host's TSC frequency. Give it with --tsc-hz; `dmesg | grep tsc:` has it");
  }
  if (timer.empty()) {
    timer = editor.add(editor.container("clock"), "timer", "clock/timer[@name='tsc']");
    timer.append_attribute("name") = "tsc";
  } else {
    editor.list("clock/timer[@name='tsc']/@frequency");
  }
  timer.append_attribute("frequency") = tsc_hz;
}

void remove(pugi::xml_node element) { element.parent().remove_child(element); }

}  // namespace

void attach(Definition& definition, const Attachment& attachment) {
  const auto region = libvirt_alias(transport::guest_path(attachment.regions, definition.uuid()));
  if (!region)
    throw BadInput("libvirt can use regions only from a plainly named folder directly in /dev/shm");
  detach(definition);

  auto metadata = Editor(definition).container("metadata").append_child(kMetadataElement);
  metadata.append_attribute("xmlns:cotime") = kMetadataNamespace;
  metadata.append_attribute("regions") = attachment.regions.c_str();
  metadata.append_attribute("may_change_epoch") = attachment.may_change_epoch;

  Editor editor(definition);
  Devices devices{.carrier = attachment.carrier, .region = *region};
  if (attachment.carrier == Carrier::kPmem) {
    make_room_for_pmem(definition, editor);
  } else {
    devices.ring = libvirt_alias(transport::ring_path(attachment.regions)).value_or("");
  }
  append_devices(editor.container("devices"), devices);
  if (definition.is_kvm()) fix_tsc(editor, attachment.tsc_hz);
}

bool detach(Definition& definition) {
  const auto root = definition.root();
  const auto metadata = definition.metadata();
  const auto devices = definition.devices();
  if (!devices && metadata.empty() && definition.ring_element().empty()) return false;

  if (devices && devices->carrier == Carrier::kPmem && !metadata.empty()) count_pmem(root, -1);
  remove(definition.region_element());
  remove(definition.ring_element());
  // Memory devices that came later stand on the room that was made.
  const bool keep_room = !root.child("devices").child("memory").empty();
  for (const auto added : metadata.children("cotime:added")) {
    const std::string path = added.child_value();
    if (keep_room && (path == "cpu/numa" || path == "maxMemory")) continue;
    const auto found = root.select_node(path.c_str());
    found.parent().remove_attribute(found.attribute());
    remove(found.node());
  }
  remove(metadata);
  return true;
}

std::int64_t host_tsc_hz(const std::string& capabilities) {
  pugi::xml_document document;
  document.load_string(capabilities.c_str());
  return document.select_node("capabilities/host/cpu/counter[@name='tsc']/@frequency").attribute().as_llong();
}

}  // namespace cotime::vm
