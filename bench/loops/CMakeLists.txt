add_executable(bench_loops main.cpp)
target_include_directories(bench_loops PRIVATE ${PROJECT_SOURCE_DIR}/bench)
target_link_libraries(bench_loops PRIVATE cotime::cotime nlohmann_json::nlohmann_json)
set_target_properties(bench_loops PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bench)
