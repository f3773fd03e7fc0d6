add_executable(controller_experiment controller.cpp)
target_link_libraries(controller_experiment PRIVATE cotime::cotime cotime_base fmt::fmt)
set_target_properties(controller_experiment PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/experiments)
