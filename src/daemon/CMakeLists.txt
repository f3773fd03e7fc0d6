# Its CMake package would also ask for a web server and client that we do not use.
pkg_check_modules(PROMETHEUS REQUIRED IMPORTED_TARGET GLOBAL prometheus-cpp-core)
find_package(ZLIB REQUIRED)

cotime_library(host cotime_clock cotime_library cotime_events cotime_platform cotime_ptp cotime_rescue cotime_rounds cotime_store cotime_sync cotime_regions
               cotime_vm Boost::headers PkgConfig::PROMETHEUS spdlog::spdlog Threads::Threads ZLIB::ZLIB)
file(GLOB sources CONFIGURE_DEPENDS */*.cpp)
target_sources(cotime_host PRIVATE ${sources})
cotime_unity(cotime_host EXCEPT reference/reference.cpp reference/reference_monitor.cpp serve/duty.cpp serve/publisher.cpp
                                serve/responder.cpp serve/responders.cpp serve/server.cpp utc/system_clock_model.cpp)

add_executable(cotime-host main.cpp)
target_link_libraries(cotime-host PRIVATE cotime_host cotime_config)
install(TARGETS cotime-host)
