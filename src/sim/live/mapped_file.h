// Files in the workspace that the simulator keeps mapped.
#pragma once

#include <filesystem>
#include <string_view>

#include "common/platform/mapping.h"
#include "sim/scenario/scenario.h"

namespace cotime::sim {

// `head` and then zeros. All its pages are claimed now, so that a small /dev/shm is refused at the start
// instead of ending the run with SIGBUS.
[[nodiscard]] platform::Mapping make_mapped_file(const std::filesystem::path& path, std::string_view head,
                                                 std::size_t size);

// For a file that stands for one of a guest's devices, which its udev rule lets every user read.
void let_all_read(const std::filesystem::path& path);

// Does nothing if there is no such file. A real mount needs privilege, so the file's folder is put aside for
// an empty one, which looks the same to a process: its mappings stay, and its paths lead nowhere.
void lose_file(const std::filesystem::path& path, FileLoss::Fault fault);

// Forked children do not get this mapping. A fork pays for each one, and a full host has thousands.
void keep_from_children(const platform::Mapping& mapping);

}  // namespace cotime::sim
