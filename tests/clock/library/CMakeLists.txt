add_test(NAME library
  COMMAND ${PROJECT_SOURCE_DIR}/bench/with-clock ${PROJECT_BINARY_DIR}
          /usr/bin/python3 -B -m pytest -p no:cacheprovider -p plant ${CMAKE_CURRENT_SOURCE_DIR})
set_tests_properties(library PROPERTIES LABELS live RUN_SERIAL ON TIMEOUT 600 ENVIRONMENT
  "COTIME_PREFIX=${PROJECT_BINARY_DIR};LD_LIBRARY_PATH=${PROJECT_BINARY_DIR}/lib;PYTHONPATH=${PROJECT_BINARY_DIR}/lib/python3/dist-packages:${PROJECT_SOURCE_DIR}/tests/support")
