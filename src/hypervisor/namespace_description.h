// The page by which Linux takes a virtio-pmem device for /dev/dax, with no step in the guest.
#pragma once

#include "common/platform/descriptor.h"

namespace cotime::vm {

// Writes it into a region's file of the pmem kind. The device then begins at the region, and maps by pages.
//
// The last page gets a spare description, of a disk that can be mapped. mount-region needs that for an NVDIMM
// on a kernel without /dev/dax.
void describe_namespace(const platform::Descriptor& file);

}  // namespace cotime::vm
