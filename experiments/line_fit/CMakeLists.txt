add_executable(compare_line_fits main.cpp)
target_link_libraries(compare_line_fits PRIVATE sync_rig fmt::fmt)
set_target_properties(compare_line_fits PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/experiments)
