add_executable(crossing_experiment main.cpp)
target_link_libraries(crossing_experiment PRIVATE cotime_platform cotime_regions fmt::fmt Threads::Threads)
set_target_properties(crossing_experiment PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/experiments)
