cotime_library(guest cotime_clock cotime_control cotime_monitor cotime_platform cotime_ptp cotime_publish cotime_rounds cotime_store cotime_sync cotime_transport
               cotime::cotime Boost::headers spdlog::spdlog Threads::Threads)
cotime_unity(cotime_guest EXCEPT exchanger.cpp link.cpp timing_loop.cpp vouching.cpp)

add_executable(cotime-guest main.cpp)
target_link_libraries(cotime-guest PRIVATE cotime_guest cotime_config)
set_target_properties(cotime-guest PROPERTIES INSTALL_RPATH "$ORIGIN/../${CMAKE_INSTALL_LIBDIR}")
install(TARGETS cotime-guest)
