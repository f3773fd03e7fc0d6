add_executable(peers_sampler sampler.cpp)
target_link_libraries(peers_sampler PRIVATE cotime::cotime)
set_target_properties(peers_sampler PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bench)
