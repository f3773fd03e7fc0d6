#include "vm/qualification.h"

#include <cpuid.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include "base/errors.h"
#include "platform/machine.h"
#include "regions/regions.h"
#include "vm/launch_record.h"

namespace cotime::vm {
namespace {

std::filesystem::path pass_path(const Places& places) { return places.lasting() / "qualified"; }

std::string this_host(const Places& places) {
  unsigned signature = 0;  // Family, model and stepping.
  unsigned unused = 0;
  __get_cpuid(1, &signature, &unused, &unused, &unused);
  return fmt::format("{}/{:x}", platform::machine_id(places.root), signature);
}

void tell_running_guests(const Places& places, bool passed) {
  for (const auto& [uuid, record] : launches_by_uuid(places)) {
    if (!record.vouched || !std::filesystem::exists(record.region)) continue;
    const auto mapping =
        regions::map_unchecked<transport::GuestRegion>(record.region, platform::Access::kWrite);
    auto& checksummed = mapping.as<transport::GuestRegion>().launch;
    if (auto launch = checksummed.read(); launch && (launch->shared_oscillator != 0) != passed) {
      launch->shared_oscillator = passed ? 1 : 0;
      checksummed.write(*launch);
    }
  }
}

// A power cut must not bring a revoked pass back.
void flush_pass(const Places& places) {
  for (const auto& path : {pass_path(places), places.lasting()}) {
    if (exists(path) && ::fsync(platform::Descriptor::open(path, O_RDONLY).get()) != 0)
      throw_errno("cannot flush " + path.string());
  }
}

}  // namespace

void record_pass(const Places& places) {
  replace_text(pass_path(places), this_host(places) + "\n");
  tell_running_guests(places, true);
  flush_pass(places);
}

void revoke_pass(const Places& places) {
  std::filesystem::remove(pass_path(places));
  tell_running_guests(places, false);
  flush_pass(places);
}

bool has_pass(const Places& places) {
  return platform::first_word_of(pass_path(places)) == this_host(places);
}

}  // namespace cotime::vm
