// A text that the daemon keeps among the regions for its successor.
#pragma once

#include <filesystem>
#include <string>
#include <utility>

#include "base/time.h"
#include "platform/mapping.h"

namespace cotime::host {

class StateFile {
 public:
  struct Contents {
    std::string text;
    Nanos utc{};  // The file's date.
  };

  explicit StateFile(std::filesystem::path path) : path_(std::move(path)) {}

  // Both throw if they fail.
  [[nodiscard]] Contents read(std::size_t most_bytes) const;
  // It writes only what is new, since a write makes the daemon go through its folder again.
  platform::Descriptor write(const std::string& text);

 private:
  std::filesystem::path path_;
  std::string kept_;
};

}  // namespace cotime::host
