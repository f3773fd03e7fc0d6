add_library(actuator_contest STATIC contest.cpp program.cpp)
target_include_directories(actuator_contest PUBLIC ${PROJECT_SOURCE_DIR}/bench)
target_link_libraries(actuator_contest PUBLIC cotime::cotime cotime_regions CLI11::CLI11 fmt::fmt
                                              nlohmann_json::nlohmann_json Threads::Threads)

add_executable(bench_actuator main.cpp)
target_link_libraries(bench_actuator PRIVATE actuator_contest)
set_target_properties(bench_actuator PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bench)
