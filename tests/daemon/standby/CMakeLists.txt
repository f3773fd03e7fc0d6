# No sanitizer can follow threads that change stacks inside a signal's handler, so this is no cotime_test.
add_library(stepped_host OBJECT stepped_host.cpp stepped_thread.cpp stops_test.cpp virtual_clocks.cpp witness.cpp)
target_include_directories(stepped_host PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(stepped_host PUBLIC cotime_host GTest::gtest_main)
target_link_options(stepped_host PUBLIC LINKER:--wrap=clock_gettime,--wrap=syscall)

add_executable(stops_test)
target_link_libraries(stops_test PRIVATE stepped_host)
set_target_properties(stops_test PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
cotime_check(standby_stops "model;long" COMMAND $<TARGET_FILE:stops_test>)

# The same histories on a copy of the sources with planted defects. Its functions come first, so the linker takes
# them in place of the product's.
set(copied daemon/reference/reference_watch.cpp daemon/reference/shared_state.h daemon/serve/duty.cpp
           daemon/serve/publisher.cpp daemon/serve/server.cpp daemon/utc/system_clock_watch.cpp daemon/utc/translation_writer.cpp
           protocol/ptp/exchange.cpp protocol/records/host_status.h)
set(copy ${CMAKE_CURRENT_BINARY_DIR}/planted)
list(TRANSFORM copied PREPEND ${PROJECT_SOURCE_DIR}/src/ OUTPUT_VARIABLE originals)
list(TRANSFORM copied PREPEND ${copy}/)
add_custom_command(OUTPUT ${copied} DEPENDS defects.py ${originals}
  COMMAND /usr/bin/python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/defects.py ${PROJECT_SOURCE_DIR}/src ${copy})
add_executable(defective-stops ${copied})
target_include_directories(defective-stops BEFORE PRIVATE ${copy})
target_link_libraries(defective-stops PRIVATE stepped_host)
target_link_options(defective-stops PRIVATE LINKER:--allow-multiple-definition)
target_compile_options(defective-stops PRIVATE -w -fno-strict-aliasing)
set_target_properties(defective-stops PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests/planted
                                                 EXPORT_COMPILE_COMMANDS OFF)
cotime_pytest(defects "model;long" PROCESSORS 1)
