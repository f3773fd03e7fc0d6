// The silent server, over enough seeds to tell a better clock from a luckier one.
#pragma once

#include <cstddef>
#include <nlohmann/json.hpp>

namespace cotime::sync::rig {

// The distribution of the worst error of five seeds, for the synchronizer and two rivals on the same runs.
[[nodiscard]] nlohmann::ordered_json compare_through_silence(std::size_t exchanges);

}  // namespace cotime::sync::rig
