#include "hypervisor/namespace_description.h"

#include <unistd.h>

#include <array>
#include <bit>
#include <boost/uuid/string_generator.hpp>
#include <cstdint>
#include <string>

#include "common/base/errors.h"
#include "common/platform/descriptor.h"
#include "protocol/regions/regions.h"
#include "protocol/transport/device.h"

namespace cotime::vm {
namespace {

constexpr std::uint32_t kPageSize = 4096;

// Linux's "info block" of a device-DAX namespace, version 1.2. It is the namespace's second page.
struct InfoBlock {
  std::array<char, 16> signature{"NVDIMM_DAX_INFO"};
  boost::uuids::uuid uuid{};
  boost::uuids::uuid parent_uuid{};  // virtio-pmem has no labels, and so no UUID.
  std::uint32_t flags = 0;
  std::uint16_t major_version = 1;
  std::uint16_t minor_version = 2;
  std::uint64_t data_offset = regions::kPmemRegionOffset;
  std::uint64_t pages = (regions::kPmemFileSize - regions::kPmemRegionOffset) / kPageSize;
  std::uint32_t mode = 1;  // The kernel keeps its records of these pages in its own RAM.
  std::uint32_t start_padding = 0;
  std::uint32_t end_padding = 0;
  std::uint32_t alignment = kPageSize;
  std::array<std::byte, 4000> unused{};
  std::uint64_t checksum = 0;
};
static_assert(sizeof(InfoBlock) == kPageSize);

// Fletcher's sums, but modulo 2^32, which no library has.
std::uint64_t checksum_of(const InfoBlock& block) {
  std::uint32_t sum = 0;
  std::uint32_t sum_of_sums = 0;
  for (const std::uint32_t word : std::bit_cast<std::array<std::uint32_t, kPageSize / 4>>(block)) {
    sum += word;
    sum_of_sums += sum;
  }
  return (std::uint64_t{sum_of_sums} << 32U) | sum;
}

void write_block(const platform::Descriptor& file, InfoBlock block, off_t offset) {
  block.uuid = boost::uuids::string_generator{}(std::string{transport::kNamespaceUuid});
  block.checksum = checksum_of(block);
  if (::pwrite(file.get(), &block, sizeof block, offset) != sizeof block)
    throw_errno("cannot describe a pmem device");
}

}  // namespace

void describe_namespace(const platform::Descriptor& file) {
  write_block(file, {}, kPageSize);
  // That disk begins where the partition of packaging/realtime/make-image does.
  constexpr std::uint64_t kDiskOffset = 2 * std::uint64_t{kPageSize};
  const InfoBlock as_disk{.signature = {"NVDIMM_PFN_INFO"},
                          .data_offset = kDiskOffset,
                          .pages = (regions::kPmemFileSize - kDiskOffset) / kPageSize};
  write_block(file, as_disk, regions::kPmemFileSize - kPageSize);
}

}  // namespace cotime::vm
