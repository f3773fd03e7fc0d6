add_executable(bench_sync_model main.cpp silence.cpp)
target_link_libraries(bench_sync_model PRIVATE sync_rig nlohmann_json::nlohmann_json Threads::Threads)
set_target_properties(bench_sync_model PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bench)
