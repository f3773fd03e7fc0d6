add_library(bench_wake_log MODULE wake_log.cpp)
target_link_libraries(bench_wake_log PRIVATE cotime_base ${CMAKE_DL_LIBS})
set_target_properties(bench_wake_log PROPERTIES PREFIX "" LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bench)
