add_executable(rendezvous main.cpp)
target_link_libraries(rendezvous PRIVATE fmt::fmt Threads::Threads)
set_target_properties(rendezvous PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/experiments)
