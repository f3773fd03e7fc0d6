cotime_library(config cotime_platform tomlplusplus::tomlplusplus CLI11::CLI11 fmt::fmt spdlog::spdlog Threads::Threads)
