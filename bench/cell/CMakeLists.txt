add_executable(bench_axis axis.cpp)
target_link_libraries(bench_axis PRIVATE cotime::cotime)
add_library(bench_steered_host MODULE steered_host.cpp)
foreach(target IN ITEMS bench_axis bench_steered_host)
  target_include_directories(${target} PRIVATE ${PROJECT_SOURCE_DIR}/bench)
  target_link_libraries(${target} PRIVATE cotime_platform)
  set_target_properties(${target} PROPERTIES PREFIX "" RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bench
                                             LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bench)
endforeach()
