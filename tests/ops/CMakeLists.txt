cotime_test(ops cotime_cli cotime_guest cotime_host)

add_executable(correction_vectors correction_vectors.cpp)
target_link_libraries(correction_vectors PRIVATE cotime_cli)

add_library(failing_reference MODULE failing_reference.cpp)
target_link_libraries(failing_reference PRIVATE cotime_platform)

set_target_properties(correction_vectors failing_reference PROPERTIES
  RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)

function(ops_test name label)
  add_test(NAME ops_${name}
    COMMAND /usr/bin/python3 -B -m pytest -p no:cacheprovider ${CMAKE_CURRENT_SOURCE_DIR}/test_${name}.py)
  set_tests_properties(ops_${name} PROPERTIES LABELS ${label} RUN_SERIAL TRUE TIMEOUT 900
    ENVIRONMENT "COTIME_PREFIX=${PROJECT_BINARY_DIR};PYTHONPATH=${PROJECT_SOURCE_DIR}/tests/deploy:${PROJECT_SOURCE_DIR}/bench/fleet_metrics")
endfunction()

foreach(name IN ITEMS settings shared_cores status doctor events metrics)
  ops_test(${name} live)
endforeach()
foreach(name IN ITEMS capture chrony prometheus)
  ops_test(${name} system)
endforeach()
