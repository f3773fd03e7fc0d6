add_executable(bench_round_trip main.cpp)
target_include_directories(bench_round_trip PRIVATE ${PROJECT_SOURCE_DIR}/bench)
target_link_libraries(bench_round_trip PRIVATE cotime::cotime cotime_platform nlohmann_json::nlohmann_json Threads::Threads)
set_target_properties(bench_round_trip PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bench)
