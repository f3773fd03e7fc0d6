add_executable(fleet_hosts fleet_hosts.cpp)
target_link_libraries(fleet_hosts PRIVATE cotime_host)
set_target_properties(fleet_hosts PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bench)
