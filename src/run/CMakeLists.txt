# What the command shares with the library.
add_library(cotime_run STATIC ledger.cpp pace.cpp rhythm.cpp)
target_link_libraries(cotime_run PUBLIC cotime_library)
target_compile_options(cotime_run PRIVATE -mcx16)

# The command looks for it in a folder beside libcotime. It has that library and the C++ runtime inside it, and
# hidden, so that it takes the place of none that the program brings.
add_library(cotime-run MODULE aim.cpp loop.cpp polls.cpp program_clock.cpp raw_calls.cpp replaced.cpp session.cpp
                              sleeps.cpp timed_waits.cpp timer.cpp timer_identity.cpp timers.cpp trust.cpp
                              unwinding.cpp $<TARGET_OBJECTS:cotime>)
target_link_libraries(cotime-run PRIVATE cotime_run ${CMAKE_DL_LIBS})
# Fortified headers would define read() themselves. A preloaded library's thread-local storage is always static.
target_compile_options(cotime-run PRIVATE -U_FORTIFY_SOURCE -ftls-model=initial-exec)
target_link_options(cotime-run PRIVATE -static-libstdc++ -static-libgcc LINKER:--exclude-libs,ALL
                                       LINKER:--wrap=__gxx_personality_v0
                                       LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exports.map
                                       LINKER:-Bsymbolic-functions,--gc-sections,--as-needed,-z,now,-z,defs)
set_target_properties(cotime-run PROPERTIES CXX_VISIBILITY_PRESET hidden
                                            LINK_DEPENDS ${CMAKE_CURRENT_SOURCE_DIR}/exports.map
                                            LIBRARY_OUTPUT_DIRECTORY ${CMAKE_LIBRARY_OUTPUT_DIRECTORY}/cotime)
install(TARGETS cotime-run DESTINATION ${CMAKE_INSTALL_LIBDIR}/cotime)
