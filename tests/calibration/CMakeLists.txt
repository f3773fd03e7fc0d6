cotime_test(calibration cotime_guest cotime_host cotime_sim_disk)

add_test(NAME calibration_programs
  COMMAND /usr/bin/python3 -B -m pytest -p no:cacheprovider ${CMAKE_CURRENT_SOURCE_DIR}/test_programs.py)
set_tests_properties(calibration_programs PROPERTIES
  LABELS live RUN_SERIAL ON TIMEOUT 600 ENVIRONMENT COTIME_PREFIX=${PROJECT_BINARY_DIR})
