cotime_test(calibration cotime_guest cotime_host cotime_sim_disk)

foreach(name IN ITEMS programs simulated)
  add_test(NAME calibration_${name}
    COMMAND /usr/bin/python3 -B -m pytest -p no:cacheprovider ${CMAKE_CURRENT_SOURCE_DIR}/test_${name}.py)
  set_tests_properties(calibration_${name} PROPERTIES LABELS live RUN_SERIAL ON TIMEOUT 600
    ENVIRONMENT "COTIME_PREFIX=${PROJECT_BINARY_DIR};PYTHONPATH=${PROJECT_SOURCE_DIR}/tests/live")
endforeach()
