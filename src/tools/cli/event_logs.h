// Finds and reads the logs that `events` and `audit` are asked about.
#pragma once

#include <filesystem>
#include <string>

#include "storage/events/history.h"
#include "tools/cli/survey.h"

namespace cotime::cli {

struct Logs {
  // `state` is a daemon's or an agent's state folder. If it is empty, the logs are those of `subject`.
  Logs(const Command& command, const Subject& subject, const std::filesystem::path& state);

  // Like the constructor, it throws if the disk does not answer.
  [[nodiscard]] events::History read(const std::string& guest, events::Question question) const;
  [[nodiscard]] events::History read_utc(const events::Question& question) const;
  // Throws if only the regions speak for a host.
  void require_found() const;

  bool is_host = false;
  std::filesystem::path folder;
  std::filesystem::path regions;
  std::optional<std::string> agents_name;
};

}  // namespace cotime::cli
