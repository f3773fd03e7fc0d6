add_executable(compare_estimators main.cpp candidates.cpp shapes.cpp)
target_link_libraries(compare_estimators PRIVATE sync_rig fmt::fmt Threads::Threads)
set_target_properties(compare_estimators PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/experiments)
