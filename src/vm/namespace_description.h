// The page by which Linux takes a virtio-pmem device for /dev/dax, with no step in the guest.
#pragma once

#include "platform/descriptor.h"

namespace cotime::vm {

// Writes it into a region's file of the pmem kind. The device then begins at the region, and maps by pages.
void describe_namespace(const platform::Descriptor& file);

}  // namespace cotime::vm
