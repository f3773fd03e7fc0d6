add_test(NAME bench_suite
  COMMAND /usr/bin/python3 -B -m pytest -p no:cacheprovider ${CMAKE_CURRENT_SOURCE_DIR})
set_tests_properties(bench_suite PROPERTIES LABELS live RUN_SERIAL ON TIMEOUT 300 ENVIRONMENT
  "COTIME_PREFIX=${PROJECT_BINARY_DIR};PYTHONPATH=${PROJECT_SOURCE_DIR}/bench/suite")
