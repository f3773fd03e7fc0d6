#include "storage/store/freshness.h"

#include <algorithm>

#include "common/platform/file_facts.h"
#include "storage/store/database.h"
#include "storage/store/deposits.h"

namespace cotime::store {
namespace {

using std::chrono::steady_clock;
using std::chrono::system_clock;

constexpr std::chrono::minutes kLongest{10};

}  // namespace

Freshness::Freshness(std::filesystem::path database) : database_(std::move(database)), files_(stat_files()) {
  const auto just_changed = [](const FileState& file) {
    return std::chrono::abs(system_clock::now() - file.modified) < kTimestampGrain;
  };
  if (std::ranges::none_of(files_, just_changed)) expires_ = steady_clock::now() + kLongest;
}

bool Freshness::stale() const { return steady_clock::now() >= expires_ || stat_files() != files_; }

Freshness::Files Freshness::stat_files() const {
  Files files{state_of(database_), state_of(Database::log_of(database_))};
  try {
    for (const auto& entry : std::filesystem::directory_iterator{database_.parent_path()}) {
      if (is_deposit(entry)) files.push_back(state_of(entry.path()));
    }
  } catch (const std::filesystem::filesystem_error&) {
    files.emplace_back();  // As for a file that cannot be seen. A sync says why.
  }
  return files;
}

Freshness::FileState Freshness::state_of(const std::filesystem::path& file) {
  const struct stat facts = platform::cached_facts_of(file);
  return {facts.st_ino, facts.st_size,
          system_clock::from_time_t(facts.st_mtim.tv_sec) + std::chrono::nanoseconds{facts.st_mtim.tv_nsec}};
}

}  // namespace cotime::store
