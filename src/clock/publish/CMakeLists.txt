# The agent's ownership of the clock's files. It needs glibc 2.35, so it stays out of what libcotime is built from.
pkg_check_modules(ACL REQUIRED IMPORTED_TARGET libacl)
cotime_library(publish cotime_clock cotime_clock_writer cotime_regions spdlog::spdlog PkgConfig::ACL)
