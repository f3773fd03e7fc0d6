function(deploy_test name label)
  add_test(NAME ${name}
    COMMAND /usr/bin/python3 -B -m pytest -p no:cacheprovider -rP ${CMAKE_CURRENT_SOURCE_DIR}/test_${name}.py)
  set_tests_properties(${name} PROPERTIES
    LABELS ${label} TIMEOUT 1800 ENVIRONMENT COTIME_PREFIX=${PROJECT_BINARY_DIR} ${ARGN})
endfunction()

deploy_test(provision system)
