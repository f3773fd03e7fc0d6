add_executable(audit-recorder recorder.cpp)
target_link_libraries(audit-recorder PRIVATE cotime::cotime Threads::Threads)
add_executable(audit-inspector inspector.cpp)
target_link_libraries(audit-inspector PRIVATE cotime::cotime)
set_target_properties(audit-recorder audit-inspector PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)

add_test(NAME live_audit
  COMMAND /usr/bin/python3 -B -m pytest -p no:cacheprovider ${CMAKE_CURRENT_SOURCE_DIR}/test_audit.py)
set_tests_properties(live_audit PROPERTIES
  LABELS live RUN_SERIAL ON TIMEOUT 600 ENVIRONMENT COTIME_PREFIX=${PROJECT_BINARY_DIR})
