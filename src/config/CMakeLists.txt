cotime_library(config tomlplusplus::tomlplusplus CLI11::CLI11 fmt::fmt spdlog::spdlog Threads::Threads)
