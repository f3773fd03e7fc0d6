find_package(SQLite3 REQUIRED GLOBAL)
cotime_library(store cotime_platform cotime_transport_layout Boost::headers fmt::fmt spdlog::spdlog SQLite::SQLite3)
