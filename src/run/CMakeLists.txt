# What the command shares with the library: ledger.h.
add_library(cotime_run INTERFACE)
target_link_libraries(cotime_run INTERFACE cotime_base)

# The command looks for it in a folder beside libcotime.
add_library(cotime-run MODULE loop.cpp program_clock.cpp session.cpp sleeps.cpp timed_waits.cpp timers.cpp)
target_link_libraries(cotime-run PRIVATE cotime::cotime cotime_run ${CMAKE_DL_LIBS})
# Fortified headers would define read() themselves. A preloaded library's thread-local storage is always static.
target_compile_options(cotime-run PRIVATE -U_FORTIFY_SOURCE -ftls-model=initial-exec)
target_link_options(cotime-run PRIVATE LINKER:--as-needed LINKER:-z,now LINKER:-z,defs)
set_target_properties(cotime-run PROPERTIES CXX_VISIBILITY_PRESET hidden INSTALL_RPATH "$ORIGIN/.."
                                            LIBRARY_OUTPUT_DIRECTORY ${CMAKE_LIBRARY_OUTPUT_DIRECTORY}/cotime)
install(TARGETS cotime-run DESTINATION ${CMAKE_INSTALL_LIBDIR}/cotime)
