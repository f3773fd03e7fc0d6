cotime_test(virtual cotime_sim_virtual)

add_test(NAME virtual_fleet
  COMMAND /usr/bin/python3 -B -m pytest -p no:cacheprovider ${CMAKE_CURRENT_SOURCE_DIR}/test_fleet.py)
set_tests_properties(virtual_fleet PROPERTIES LABELS model TIMEOUT 900
  ENVIRONMENT COTIME_PREFIX=${PROJECT_BINARY_DIR})
