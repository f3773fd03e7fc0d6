// Work that is tried again and again, and whose failure is logged only when it is news.
#pragma once

#include <spdlog/spdlog.h>

#include <optional>
#include <string>
#include <string_view>

#include "common/base/shortfalls.h"

namespace cotime::monitor {

class Trouble {
 public:
  Trouble() = default;
  explicit Trouble(Shortfall shortfall) : shortfall_(shortfall) {}

  // False if `work` threw. The log's line begins with `preface`.
  template <class Work>
  bool attempt(Work work, std::string_view preface = "") {
    try {
      work();
      last_.clear();
    } catch (const std::exception& error) {
      if (last_ != error.what()) spdlog::error("{}{}", preface, error.what());
      last_ = error.what();
    }
    if (shortfall_) note_shortfall(*shortfall_, stands() ? kAlreadyLogged : 0);
    return !stands();
  }

  // Whether the last attempt failed.
  [[nodiscard]] bool stands() const { return !last_.empty(); }

 private:
  std::optional<Shortfall> shortfall_;
  std::string last_;
};

}  // namespace cotime::monitor
