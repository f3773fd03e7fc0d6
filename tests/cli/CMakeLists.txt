cotime_test(cli cotime_cli)

add_executable(correction_vectors correction_vectors.cpp)
target_link_libraries(correction_vectors PRIVATE cotime_cli)
set_target_properties(correction_vectors PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
cotime_test_module(failing_reference failing_reference.cpp)

cotime_pytest(status live)
cotime_pytest(doctor live)
cotime_pytest(events live)
cotime_pytest(capture system)
