add_executable(bench_actuator main.cpp)
target_include_directories(bench_actuator PRIVATE ${PROJECT_SOURCE_DIR}/bench)
target_link_libraries(bench_actuator PRIVATE cotime::cotime cotime_transport nlohmann_json::nlohmann_json Threads::Threads)
set_target_properties(bench_actuator PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bench)
