// Records that wait beside a database which another program holds, perhaps for as long as that is paused.
//
// Each deposit is a file that only its maker writes, once. Whoever next has the database takes them in.
#pragma once

#include <filesystem>
#include <span>
#include <vector>

#include "storage/store/record.h"

namespace cotime::store {

struct Deposits {
  std::vector<std::filesystem::path> files;  // Those that nobody is still writing.
  std::vector<Record> records;               // Those that are whole.
};

[[nodiscard]] bool is_deposit(const std::filesystem::directory_entry& entry);

// Call it before reading the database, into which a deposit may move at any moment.
[[nodiscard]] Deposits find_deposits(const std::filesystem::path& folder);

// Returns the new file, which is flushed. Both throw std::system_error.
[[nodiscard]] std::filesystem::path make_deposit(const std::filesystem::path& folder,
                                                 std::span<const Record> records);

}  // namespace cotime::store
