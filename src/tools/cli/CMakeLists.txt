pkg_check_modules(PCAP REQUIRED IMPORTED_TARGET libpcap)
pkg_check_modules(NCURSES REQUIRED IMPORTED_TARGET GLOBAL ncurses)
pkg_check_modules(LIBZ REQUIRED IMPORTED_TARGET GLOBAL zlib)

cotime_library(cli
  Boost::headers
  CLI11::CLI11
  cotime::cotime
  cotime_config
  cotime_control
  cotime_events
  cotime_library
  cotime_monitor
  cotime_platform
  cotime_ptp
  cotime_qualify
  cotime_run
  cotime_regions
  cotime_vm
  fmt::fmt
  nlohmann_json::nlohmann_json
  PkgConfig::LIBZ
  PkgConfig::NCURSES
  PkgConfig::PCAP
)
file(GLOB sources CONFIGURE_DEPENDS top/*.cpp)
target_sources(cotime_cli PRIVATE ${sources})
cotime_unity(cotime_cli EXCEPT top/scraper.cpp top/screen.cpp)

add_executable(cotime_tool main.cpp)
add_dependencies(cotime_tool cotime-libvirt cotime-watch-qemu)
target_link_libraries(cotime_tool PRIVATE cotime_cli)
set_target_properties(cotime_tool PROPERTIES OUTPUT_NAME cotime INSTALL_RPATH "$ORIGIN/../${CMAKE_INSTALL_LIBDIR}")
install(TARGETS cotime_tool)
