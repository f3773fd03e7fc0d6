add_executable(bench_watcher main.cpp)
target_link_libraries(bench_watcher PRIVATE cotime::cotime)
set_target_properties(bench_watcher PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bench)
