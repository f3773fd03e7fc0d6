// What `attach` can do with a template of definitions, whose lines are mere text to XML.
#pragma once

#include "hypervisor/definition.h"

namespace cotime::vm {

// Throws BadInput if something that `attach` reads or adds to differs between the VMs that it can give.
void require_one_outcome(const Definition& definition);

}  // namespace cotime::vm
