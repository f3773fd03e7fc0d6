# What the command shares with the library.
add_library(cotime_run STATIC clock_offset.cpp ledger.cpp schedule_clock.cpp)
target_link_libraries(cotime_run PUBLIC cotime_library)
target_compile_options(cotime_run PRIVATE -mcx16)

# What decides when each loop fires. It reaches the kernel's clocks and timers only through replaced.h, and the
# reference only through session.h and trust.h. So the unit tests run it on scripted time.
add_library(cotime_run_loops STATIC aim.cpp deadline_detector.cpp loop.cpp period_detector.cpp program_clock.cpp
                                    sleeper.cpp steering_detector.cpp tick_chooser.cpp timer.cpp timer_arming.cpp
                                    timer_identity.cpp timer_read.cpp timer_table.cpp)
target_link_libraries(cotime_run_loops PUBLIC cotime_run)

# The command looks for it in a folder beside libcotime. It has that library and the C++ runtime inside it, and
# hidden, so that it takes the place of none that the program brings.
add_library(cotime-run MODULE polls.cpp raw_calls.cpp replaced.cpp session.cpp sleeps.cpp timed_waits.cpp timers.cpp
                              trust.cpp unwinding.cpp $<TARGET_OBJECTS:cotime>)
target_link_libraries(cotime-run PRIVATE cotime_run_loops ${CMAKE_DL_LIBS})
# Fortified headers would define read() themselves. A preloaded library's thread-local storage is always static.
foreach(target IN ITEMS cotime_run_loops cotime-run)
  target_compile_options(${target} PRIVATE -U_FORTIFY_SOURCE -ftls-model=initial-exec)
  set_target_properties(${target} PROPERTIES CXX_VISIBILITY_PRESET hidden)
endforeach()
target_link_options(cotime-run PRIVATE -static-libstdc++ -static-libgcc LINKER:--exclude-libs,ALL
                                       LINKER:--wrap=__gxx_personality_v0
                                       LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exports.map
                                       LINKER:-Bsymbolic-functions,--gc-sections,--as-needed,-z,now,-z,defs)
set_target_properties(cotime-run PROPERTIES LINK_DEPENDS ${CMAKE_CURRENT_SOURCE_DIR}/exports.map
                                            LIBRARY_OUTPUT_DIRECTORY ${CMAKE_LIBRARY_OUTPUT_DIRECTORY}/cotime)
install(TARGETS cotime-run DESTINATION ${CMAKE_INSTALL_LIBDIR}/cotime)
