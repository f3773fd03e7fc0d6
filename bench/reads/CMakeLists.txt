add_executable(bench_reads main.cpp)
target_include_directories(bench_reads PRIVATE ${PROJECT_SOURCE_DIR}/bench)
target_link_libraries(bench_reads PRIVATE cotime::cotime cotime_platform nlohmann_json::nlohmann_json Threads::Threads)
set_target_properties(bench_reads PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bench)
