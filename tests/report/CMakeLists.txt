add_test(NAME report_page
  COMMAND /usr/bin/python3 -B -m pytest -p no:cacheprovider ${CMAKE_CURRENT_SOURCE_DIR}/test_page.py)
set_tests_properties(report_page PROPERTIES LABELS system TIMEOUT 300
  ENVIRONMENT COTIME_PREFIX=${PROJECT_BINARY_DIR})
