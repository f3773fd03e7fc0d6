// Work that is tried again and again, and whose failure is logged only when it is news.
#pragma once

#include <spdlog/spdlog.h>

#include <string>
#include <string_view>

namespace cotime::monitor {

class Trouble {
 public:
  // False if `work` threw. The log's line begins with `preface`.
  template <class Work>
  bool attempt(Work work, std::string_view preface = "") {
    try {
      work();
      last_.clear();
      return true;
    } catch (const std::exception& error) {
      if (last_ != error.what()) spdlog::error("{}{}", preface, error.what());
      last_ = error.what();
      return false;
    }
  }

  // Whether the last attempt failed.
  [[nodiscard]] bool stands() const { return !last_.empty(); }

 private:
  std::string last_;
};

}  // namespace cotime::monitor
