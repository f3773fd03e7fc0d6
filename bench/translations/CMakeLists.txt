add_executable(bench_translations main.cpp)
target_include_directories(bench_translations PRIVATE ${PROJECT_SOURCE_DIR}/bench)
target_link_libraries(bench_translations PRIVATE cotime::cotime nlohmann_json::nlohmann_json)
set_target_properties(bench_translations PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bench)
