add_executable(witness witness.cpp)
target_link_libraries(witness PRIVATE cotime::cotime cotime_platform fmt::fmt nlohmann_json::nlohmann_json)
set_target_properties(witness PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)

add_test(NAME build_packages COMMAND ${PROJECT_SOURCE_DIR}/scripts/package ${PROJECT_BINARY_DIR}/packages)
set_tests_properties(build_packages PROPERTIES LABELS system TIMEOUT 3600 FIXTURES_SETUP packages)

function(deploy_test name label)
  add_test(NAME ${name}
    COMMAND /usr/bin/python3 -B -m pytest -p no:cacheprovider -rP ${CMAKE_CURRENT_SOURCE_DIR}/test_${name}.py)
  set_tests_properties(${name} PROPERTIES
    LABELS ${label} TIMEOUT 1800 ENVIRONMENT COTIME_PREFIX=${PROJECT_BINARY_DIR} ${ARGN})
endfunction()

deploy_test(provision system)
deploy_test(upgrade live RUN_SERIAL ON)
deploy_test(packages system RUN_SERIAL ON FIXTURES_REQUIRED packages)
deploy_test(vm system RUN_SERIAL ON FIXTURES_REQUIRED packages)
