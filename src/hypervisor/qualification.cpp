#include "hypervisor/qualification.h"

#include <cpuid.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <fmt/ranges.h>
#include <unistd.h>

#include <fstream>
#include <iterator>
#include <set>

#include "common/base/errors.h"
#include "common/platform/machine.h"
#include "hypervisor/launch_record.h"
#include "protocol/regions/regions.h"
#include "protocol/transport/identity.h"

namespace cotime::vm {
namespace {

std::filesystem::path pass_path(const Places& places) { return places.lasting() / "qualified"; }

std::string this_host(const Places& places) {
  unsigned signature = 0;  // Family, model and stepping.
  unsigned unused = 0;
  __get_cpuid(1, &signature, &unused, &unused, &unused);
  return fmt::format("{}/{:x}", platform::machine_id(places.root), signature);
}

std::string kind_of(const TscRate& rate) {
  return rate.ratio == records::StatedRate::kUnscaled ? "unscaled" : "scaled";
}

// They follow the host's name. Releases up to 0.7.0 write and read that name alone.
std::set<std::string> checked_kinds(const Places& places) {
  std::ifstream file{pass_path(places)};
  if (std::string host; !(file >> host) || host != this_host(places)) return {};
  return {std::istream_iterator<std::string>{file}, {}};
}

void tell_running_guests(const Places& places) {
  for (const auto& [uuid, record] : launches_by_uuid(places)) {
    if (!record.vouched || !std::filesystem::exists(record.region)) continue;
    const auto mapping =
        regions::map_unchecked<transport::GuestRegion>(record.region, platform::Access::kWrite);
    auto& checksummed = mapping.as<transport::GuestRegion>().launch;
    const auto before = checksummed.read();
    if (!before || before->pauses_are_marked != 1) continue;  // Its watcher has yet to see a QEMU.
    records::Launch launch = *before;
    apply_pass(launch, record.rate, places);
    if (launch.shared_oscillator != before->shared_oscillator || launch.rate != before->rate)
      checksummed.write(launch);
  }
}

// A power cut must not bring a revoked pass back.
void flush_pass(const Places& places) {
  for (const auto& path : {pass_path(places), places.lasting()}) {
    if (exists(path) && ::fsync(platform::Descriptor::open(path, O_RDONLY).get()) != 0)
      throw_errno("cannot flush " + path.string());
  }
}

void write_pass(const Places& places, const std::set<std::string>& kinds) {
  replace_text(pass_path(places), fmt::format("{}\n{}\n", this_host(places), fmt::join(kinds, " ")));
  tell_running_guests(places);
  flush_pass(places);
}

}  // namespace

void record_pass(const Places& places, const TscRate& held) {
  std::set<std::string> kinds = checked_kinds(places);
  if (held.ratio != 0) kinds.insert(kind_of(held));
  write_pass(places, kinds);
}

void revoke_pass(const Places& places) {
  std::filesystem::remove(pass_path(places));
  tell_running_guests(places);
  flush_pass(places);
}

void revoke_rates(const Places& places) {
  if (has_pass(places)) write_pass(places, {});
}

bool has_pass(const Places& places) {
  return platform::first_word_of(pass_path(places)) == this_host(places);
}

std::string why_unstated(const TscRate& rate, const Places& places) {
  if (rate.ratio == 0) return rate.doubt;
  if (checked_kinds(places).contains(kind_of(rate))) return "";
  return fmt::format("`cotime qualify --vm` has not passed on this host with a VM whose TSC is {}",
                     kind_of(rate));
}

void apply_pass(records::Launch& launch, const TscRate& rate, const Places& places) {
  launch.shared_oscillator = has_pass(places) ? 1 : 0;
  launch.rate = {};
  if (!why_unstated(rate, places).empty()) return;
  launch.rate = {.ratio = rate.ratio,
                 .rounding = rate.rounding,
                 .host_boot = transport::identity_of(platform::boot_id())};
}

}  // namespace cotime::vm
