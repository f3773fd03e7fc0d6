add_executable(bench_calls main.cpp)
target_include_directories(bench_calls PRIVATE ${PROJECT_SOURCE_DIR}/bench)
target_link_libraries(bench_calls PRIVATE cotime::cotime nlohmann_json::nlohmann_json)
set_target_properties(bench_calls PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bench)
