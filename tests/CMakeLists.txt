find_package(GTest REQUIRED)
find_package(rapidcheck REQUIRED)

include(${PROJECT_SOURCE_DIR}/cmake/Schedule.cmake)

add_custom_target(unit_tests)
set(COTIME_PYTEST /usr/bin/python3 -B -m pytest -rfEsxX -p no:cacheprovider -p evidence -p parts -p plant
  -p prerequisites)

# These are labelled `long` as well as by their kind, so that the default run is short on two cores. Each promise
# keeps a test in that run: see docs/internals/development.md.
set(COTIME_SLOW_TESTS
  audit_audit bench_suite cli_doctor cli_events cli_status
  agent_chrony agent_restart agent_scheduling daemon_by_hand daemon_machine daemon_resources daemon_shared_cores
  live_simulator model_page_death model_page_marker model_page_naive monitor_rules packaging_upgrade
  planted_planted_defects qualify_qualify report_page utc_simulated)

# cotime_sanitized_build(name sanitizers [-DOPTION]... targets...) adds the test <name>_build, which builds those
# targets in the tree sanitized/<name>. It has -O1 and no NDEBUG, so it builds sooner and assertions hold.
function(cotime_sanitized_build name sanitizers)
  cotime_check(${name}_build "build;long" PROCESSORS 12
    COMMAND ${PROJECT_SOURCE_DIR}/scripts/build ${PROJECT_BINARY_DIR}/sanitized/${name} -DCOTIME_TESTS=ON
            -DCOTIME_SANITIZE=${sanitizers} -DCMAKE_BUILD_TYPE=Debug
            "-DCMAKE_CXX_FLAGS_DEBUG=-O1 -D_GLIBCXX_ASSERTIONS" ${ARGN}
    PROPERTIES FIXTURES_SETUP ${name}_build DEPENDS build_packages) # All builds at once might not fit in memory.
endfunction()
cotime_sanitized_build(address address,undefined unit_tests)
cotime_sanitized_build(thread thread unit_tests)
# The sanitizers lay memory out in a way that recent kernels' address randomisation can collide with.
set(COTIME_FIXED_ADDRESSES setarch --addr-no-randomize)

# cotime_sanitized_checks(name program [ARGUMENTS arguments...] [options of cotime_check...]) adds the tests
# address_<name> and thread_<name>, which run that program of tests/ as the sanitizers' trees have built it.
function(cotime_sanitized_checks name program)
  cmake_parse_arguments(PARSE_ARGV 2 given "" "PROCESSORS;PARTS" "ARGUMENTS;PROPERTIES")
  add_dependencies(unit_tests ${program})
  foreach(tree IN ITEMS address thread)
    cotime_check(${tree}_${name} "sanitize;long" PROCESSORS ${given_PROCESSORS} PARTS ${given_PARTS}
      COMMAND ${COTIME_FIXED_ADDRESSES} ${PROJECT_BINARY_DIR}/sanitized/${tree}/tests/${program} ${given_ARGUMENTS}
      PROPERTIES FIXTURES_REQUIRED ${tree}_build ${given_PROPERTIES})
  endforeach()
endfunction()

# cotime_test(name [dependencies...] [OPTIMISED] [FILTER pattern] [PROCESSORS count] [PARTS count]) makes one
# GoogleTest program from this folder's *_test.cpp files. They carry the label "unit", and also run under the
# sanitizers. Their own code gets -O1, which compiles a third sooner. OPTIMISED keeps the product's flags, for tests
# that race or time the product's inline code.
function(cotime_test name)
  cmake_parse_arguments(PARSE_ARGV 1 given OPTIMISED "FILTER;PROCESSORS;PARTS" "")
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
  # CI's machine has every prerequisite. Only a sanitizer's own workings excuse a test there.
  if(DEFINED ENV{CI})
    set(no_skips FAIL_REGULAR_EXPRESSION "  SKIPPED ")
  endif()
  if(NOT given_PROCESSORS)
    set(given_PROCESSORS 2) # Or threads would seldom race.
  endif()
  cotime_check(${name} unit PROCESSORS ${given_PROCESSORS} PARTS ${given_PARTS}
    COMMAND $<TARGET_FILE:${name}_test> ${given_FILTER} PROPERTIES TIMEOUT 900 ${no_skips})
  cotime_sanitized_checks(${name} ${name}_test PROCESSORS ${given_PROCESSORS} PARTS 4 ARGUMENTS ${given_FILTER}
    PROPERTIES TIMEOUT 900)
endfunction()

# cotime_pytest(name label [PROCESSORS count] [WAITS] [PARTS count] [properties...]) runs this folder's
# test_<name>.py, by default on three cores: the daemon's, an agent's and its own. The test is named after its folder
# and file. cotime_check explains the options.
function(cotime_pytest name label)
  cmake_parse_arguments(PARSE_ARGV 2 given WAITS "PROCESSORS;PARTS" "")
  if(NOT given_PROCESSORS)
    set(given_PROCESSORS 3)
  endif()
  if(given_WAITS)
    set(waits WAITS)
  endif()
  cmake_path(GET CMAKE_CURRENT_SOURCE_DIR FILENAME folder)
  set(modules tests/support bench/fleet_metrics bench/suite)
  list(TRANSFORM modules PREPEND ${PROJECT_SOURCE_DIR}/)
  list(JOIN modules : modules)
  cotime_check(${folder}_${name} "${label}" PROCESSORS ${given_PROCESSORS} PARTS ${given_PARTS} ${waits}
    COMMAND ${COTIME_PYTEST} ${CMAKE_CURRENT_SOURCE_DIR}/test_${name}.py
    ENVIRONMENT COTIME_PREFIX=${PROJECT_BINARY_DIR} PYTHONPATH=${modules} PROPERTIES ${given_UNPARSED_ARGUMENTS})
endfunction()

# cotime_test_module(name source) builds a fault module, or a library to preload, as tests/<name>.so.
function(cotime_test_module name source)
  add_library(${name} MODULE ${source})
  target_link_libraries(${name} PRIVATE cotime_platform)
  set_target_properties(${name} PROPERTIES PREFIX "" LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
endfunction()

cotime_add_subfolders()
