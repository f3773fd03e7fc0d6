// Region files of any size and contents, as a starting daemon finds them.
#include <spdlog/spdlog.h>

#include <fstream>

#include "common/base/errors.h"
#include "daemon/admission/region_folder.h"
#include "fuzz/input.h"
#include "protocol/regions/regions.h"
#include "support/scratch_folder.h"

namespace cotime::fuzz {
namespace {

namespace fs = std::filesystem;

// True if the file is a good region.
template <class Region>
bool write_any(Input& input, const fs::path& path) {
  const std::array<std::uint64_t, 4> good{Region::kMagic, transport::kRegionVersion};
  const auto head = input.mutated(good);
  const std::size_t size =
      input.ConsumeBool() ? sizeof(Region) : input.ConsumeIntegralInRange<std::size_t>(0, 2 * sizeof(Region));
  std::ofstream{path, std::ios::binary}.write(reinterpret_cast<const char*>(head.data()), sizeof head);
  fs::resize_file(path, size);

  bool mapped = true;
  try {
    static_cast<void>(regions::map_region<Region>(path, platform::Access::kRead));
  } catch (const BadInput& error) {
    require(std::string_view{error.what()}.find(path.string()) != std::string_view::npos,
            "a refusal names the file");
    mapped = false;
  }
  require(mapped == (size >= sizeof(Region) && head[0] == good[0] && head[1] == good[1]),
          "exactly the good regions are mapped");
  return mapped;
}

void start_daemon(Input& input) {
  const ScratchFolder folder{"/dev/shm"};
  const bool good_ring = write_any<transport::RingRegion>(input, regions::ring_path(folder.path()));
  write_any<transport::GuestRegion>(input, regions::guest_path(folder.path(), "odd"));
  regions::create_region<transport::GuestRegion>(regions::guest_path(folder.path(), "good"));

  platform::FaultPoints no_faults;
  try {
    const host::RegionFolder regions{folder.path(), no_faults};
    require(std::ranges::count(regions.port_table().members, "good", &host::Member::name) == 1,
            "one guest's bad region does not keep another out");
  } catch (const BadInput&) {
    require(!good_ring, "only a bad ring stops the daemon");
  }
}

}  // namespace
}  // namespace cotime::fuzz

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  spdlog::set_level(spdlog::level::off);
  cotime::fuzz::Input input{data, size};
  cotime::fuzz::start_daemon(input);
  return 0;
}
