// Whether any process but the daemon and its standby has a region, for a program that cannot look into them
// all.
//
// The kernel tells only a file's one opener, so the question goes to the daemon, or with none to its standby.
// It is an empty file in the folder, whose length is the answer.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/base/time.h"

namespace cotime::regions {

constexpr std::string_view kInquiryPrefix = "in-use-";

// Empty if nobody can say in that time. It waits for a holder to let go, since that may be only a command.
[[nodiscard]] std::optional<bool> is_in_use(const std::filesystem::path& folder, const std::string& guest,
                                            Nanos patience, Nanos for_first_answer = {});

// The guests about which a question is open.
[[nodiscard]] std::vector<std::string> open_inquiries(const std::filesystem::path& folder);

// It does nothing if the question has been withdrawn.
void answer_inquiry(const std::filesystem::path& folder, const std::string& guest,
                    std::optional<bool> in_use);

}  // namespace cotime::regions
