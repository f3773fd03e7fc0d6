find_package(GTest REQUIRED)
find_package(rapidcheck REQUIRED)

add_custom_target(unit_tests)
set(COTIME_PYTEST /usr/bin/python3 -B -m pytest -rfEsxX -p no:cacheprovider -p plant -p prerequisites)

# These are labelled `long` as well as by their kind, so that the default run is short on two cores. Each promise
# keeps a test in that run: see docs/internals/development.md.
set(COTIME_SLOW_TESTS
  audit_audit bench_suite cli_doctor cli_events cli_status
  fuzz_build fuzz_events fuzz_exchange fuzz_mailboxes fuzz_regions fuzz_server
  guest_chrony guest_restart guest_scheduling host_by_hand host_machine host_resources host_shared_cores
  live_simulator model_page_death model_page_marker model_page_naive monitor_rules packaging_upgrade
  planted_planted_defects qualify_qualify report_page utc_simulated)

# A run has three stages: what only computes, then most tests, then the `live` ones. In a virtual machine, work on
# other cores takes time from a test too, so nothing timed may run beside a compiler, and no live test beside an
# emulator. This target holds the names of each stage's tests.
add_custom_target(test_stages)

# cotime_check(name label [PROCESSORS count] COMMAND command... [PROPERTIES properties...]) adds a test. It gets
# that many cores to itself, by default one, or all of a smaller machine. Property tests get a fixed seed, unless
# RC_PARAMS has another.
function(cotime_check name label)
  cmake_parse_arguments(PARSE_ARGV 2 given "" PROCESSORS "COMMAND;PROPERTIES")
  if(NOT given_PROCESSORS)
    set(given_PROCESSORS 1)
  endif()
  if(name IN_LIST COTIME_SLOW_TESTS)
    list(APPEND label long)
  endif()
  if("live" IN_LIST label)
    set(after "$<TARGET_PROPERTY:test_stages,FIRST>;$<TARGET_PROPERTY:test_stages,SECOND>")
  elseif("build" IN_LIST label OR "model" IN_LIST label)
    set_property(TARGET test_stages APPEND PROPERTY FIRST ${name})
  else()
    set_property(TARGET test_stages APPEND PROPERTY SECOND ${name})
    set(after $<TARGET_PROPERTY:test_stages,FIRST>)
  endif()
  add_test(NAME ${name} COMMAND ${PROJECT_SOURCE_DIR}/tests/support/on-cores ${given_PROCESSORS} ${given_COMMAND})
  set_tests_properties(${name} PROPERTIES LABELS "${label}" PROCESSORS ${given_PROCESSORS} TIMEOUT 3600
    DEPENDS "${after}" ENVIRONMENT_MODIFICATION "RC_PARAMS=string_prepend:seed=1 ;COTIME_TIME_SOURCE=set:off"
    ${given_PROPERTIES})
endfunction()

# cotime_test(name [dependencies...] [OPTIMISED] [FILTER pattern]) makes one GoogleTest program from this folder's
# *_test.cpp files. They carry the label "unit", and also run under the sanitizers. Their own code gets -O1, which
# compiles a third sooner. OPTIMISED keeps the product's flags, for tests that race or time the product's inline code.
function(cotime_test name)
  cmake_parse_arguments(PARSE_ARGV 1 given OPTIMISED FILTER "")
  list(TRANSFORM given_FILTER PREPEND --gtest_filter=)
  file(GLOB sources CONFIGURE_DEPENDS *_test.cpp)
  add_executable(${name}_test ${sources})
  target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${name}_test PRIVATE ${given_UNPARSED_ARGUMENTS} GTest::gmock_main rapidcheck Threads::Threads)
  cotime_unity(${name}_test)
  if(NOT given_OPTIMISED)
    target_compile_options(${name}_test PRIVATE $<$<CONFIG:Release>:-O1>)
  endif()
  set_target_properties(${name}_test PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
  add_dependencies(unit_tests ${name}_test)
  # Two cores, or threads would seldom race.
  set(check unit PROCESSORS 2 COMMAND $<TARGET_FILE:${name}_test> ${given_FILTER} PROPERTIES TIMEOUT 900)
  if(COTIME_SANITIZE) # It is many times slower, so each program's cases are dealt out.
    foreach(shard RANGE 3)
      cotime_check(${name}_${shard} ${check})
      set_property(TEST ${name}_${shard} PROPERTY ENVIRONMENT GTEST_TOTAL_SHARDS=4 GTEST_SHARD_INDEX=${shard})
    endforeach()
    return()
  endif()
  cotime_check(${name} ${check})
  # CI's machine has every prerequisite. Only a sanitizer's own workings excuse a test there.
  if(DEFINED ENV{CI})
    set_tests_properties(${name} PROPERTIES FAIL_REGULAR_EXPRESSION "  SKIPPED ")
  endif()
endfunction()

# cotime_pytest(name label [PROCESSORS count] [properties...]) runs this folder's test_<name>.py, by default on
# three cores: the daemon's, an agent's and its own. The test is named after its folder and file.
function(cotime_pytest name label)
  cmake_parse_arguments(PARSE_ARGV 2 given "" PROCESSORS "")
  if(NOT given_PROCESSORS)
    set(given_PROCESSORS 3)
  endif()
  cmake_path(GET CMAKE_CURRENT_SOURCE_DIR FILENAME folder)
  set(modules tests/support bench/fleet_metrics bench/suite)
  list(TRANSFORM modules PREPEND ${PROJECT_SOURCE_DIR}/)
  list(JOIN modules : modules)
  cotime_check(${folder}_${name} "${label}" PROCESSORS ${given_PROCESSORS}
    COMMAND ${COTIME_PYTEST} ${CMAKE_CURRENT_SOURCE_DIR}/test_${name}.py PROPERTIES ${given_UNPARSED_ARGUMENTS})
  set_property(TEST ${folder}_${name} APPEND PROPERTY
    ENVIRONMENT COTIME_PREFIX=${PROJECT_BINARY_DIR} PYTHONPATH=${modules})
endfunction()

# cotime_test_module(name source) builds a fault module, or a library to preload, as tests/<name>.so.
function(cotime_test_module name source)
  add_library(${name} MODULE ${source})
  target_link_libraries(${name} PRIVATE cotime_platform)
  set_target_properties(${name} PROPERTIES PREFIX "" LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
endfunction()

cotime_add_subfolders()
