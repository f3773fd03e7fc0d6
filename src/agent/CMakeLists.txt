cotime_library(guest cotime_clock cotime_control cotime_events cotime_library cotime_platform cotime_ptp cotime_publish cotime_rescue cotime_rounds cotime_store cotime_sync cotime_regions
               cotime::cotime Boost::headers spdlog::spdlog Threads::Threads)
cotime_unity(cotime_guest EXCEPT exchanger.cpp link.cpp timing_loop.cpp vouching.cpp)

add_executable(cotime-guest main.cpp)
target_link_libraries(cotime-guest PRIVATE cotime_guest cotime_config)
set_target_properties(cotime-guest PROPERTIES INSTALL_RPATH "$ORIGIN/../${CMAKE_INSTALL_LIBDIR}")
# Loading the C++ libraries was a quarter of an agent's start (journal/light-agent.md). libgcc stays shared, so
# that an exception can leave a fault module, and SQLite does for its security fixes.
if(COTIME_STATIC_AGENT AND CMAKE_CXX_COMPILER_ID STREQUAL GNU AND NOT COTIME_SANITIZE)
  add_library(cotime_header_libraries OBJECT ${PROJECT_SOURCE_DIR}/cmake/header_libraries.cpp)
  target_compile_options(cotime_header_libraries PRIVATE -Os -fkeep-inline-functions -ffunction-sections -fdata-sections)
  target_link_libraries(cotime-guest PRIVATE $<TARGET_OBJECTS:cotime> cotime_library cotime_header_libraries)
  target_link_options(cotime-guest PRIVATE -static-libstdc++ LINKER:--as-needed,--gc-sections,-z,now)
  # It needs none of our libraries, so the loader need not search our folders for the system's.
  set_target_properties(cotime-guest PROPERTIES INSTALL_RPATH "" INSTALL_RPATH_USE_LINK_PATH ON BUILD_WITH_INSTALL_RPATH ON)
endif()
install(TARGETS cotime-guest)
