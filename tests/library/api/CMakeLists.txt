cotime_test(api OPTIMISED PARTS 2 cotime_library cotime_publish cotime_sync cotime::cotime)
cotime_check(api_rttime long COMMAND $<TARGET_FILE:api_test> --gtest_also_run_disabled_tests
                                     --gtest_filter=*UnderRttimeForAMinute)

cotime_check(library live PROCESSORS 3
  COMMAND ${PROJECT_SOURCE_DIR}/bench/with-clock ${PROJECT_BINARY_DIR} ${COTIME_PYTEST} ${CMAKE_CURRENT_SOURCE_DIR})
set_property(TEST library PROPERTY ENVIRONMENT
  COTIME_PREFIX=${PROJECT_BINARY_DIR}
  LD_LIBRARY_PATH=${PROJECT_BINARY_DIR}/lib
  PYTHONPATH=${PROJECT_BINARY_DIR}/lib/python3/dist-packages:${PROJECT_SOURCE_DIR}/tests/support)
