find_package(SQLite3 REQUIRED GLOBAL)
cotime_library(store cotime_platform Boost::headers fmt::fmt spdlog::spdlog SQLite::SQLite3)
