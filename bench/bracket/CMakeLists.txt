add_executable(bench_bracket main.cpp)
target_include_directories(bench_bracket PRIVATE ${PROJECT_SOURCE_DIR}/bench)
target_link_libraries(bench_bracket PRIVATE cotime::cotime cotime_base nlohmann_json::nlohmann_json)
set_target_properties(bench_bracket PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bench)
