add_executable(compare_asymmetry main.cpp)
target_link_libraries(compare_asymmetry PRIVATE sync_rig fmt::fmt)
set_target_properties(compare_asymmetry PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/experiments)

# The learner of 0.3.0, kept to be read.
add_library(ramp_learner STATIC ramp_learner/asymmetry.cpp ramp_learner/path_history.cpp)
target_include_directories(ramp_learner PRIVATE .)
target_link_libraries(ramp_learner PRIVATE cotime_sync)
