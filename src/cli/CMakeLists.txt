pkg_check_modules(PCAP REQUIRED IMPORTED_TARGET libpcap)

cotime_library(cli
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
  PkgConfig::PCAP
)
cotime_unity(cotime_cli)

add_executable(cotime_tool main.cpp)
add_dependencies(cotime_tool cotime-libvirt)
target_link_libraries(cotime_tool PRIVATE cotime_cli)
set_target_properties(cotime_tool PROPERTIES OUTPUT_NAME cotime INSTALL_RPATH "$ORIGIN/../${CMAKE_INSTALL_LIBDIR}")
install(TARGETS cotime_tool)
