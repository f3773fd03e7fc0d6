add_executable(late_store_experiment main.cpp)
target_link_libraries(late_store_experiment PRIVATE cotime_publish fmt::fmt Threads::Threads)
set_target_properties(late_store_experiment PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/experiments)
