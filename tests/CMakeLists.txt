find_package(GTest REQUIRED)
find_package(rapidcheck REQUIRED)

add_custom_target(unit_tests)

# cotime_test(name [dependencies...]) makes one GoogleTest program from this folder's *_test.cpp files.
# They carry the label "unit", and also run under the sanitizers.
function(cotime_test name)
  file(GLOB sources CONFIGURE_DEPENDS *_test.cpp)
  add_executable(${name}_test ${sources})
  target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${name}_test PRIVATE ${ARGN} GTest::gmock_main rapidcheck Threads::Threads)
  set_target_properties(${name}_test PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
  add_dependencies(unit_tests ${name}_test)
  add_test(NAME ${name} COMMAND ${name}_test)
  set_tests_properties(${name} PROPERTIES LABELS unit TIMEOUT 900)
endfunction()

# cotime_pytest(name label [properties...]) runs this folder's test_<name>.py, with the machine to itself
# unless the label is "model". The test is named after its folder and file.
function(cotime_pytest name label)
  cmake_path(GET CMAKE_CURRENT_SOURCE_DIR FILENAME folder)
  set(modules tests/support bench/fleet_metrics bench/suite)
  list(TRANSFORM modules PREPEND ${PROJECT_SOURCE_DIR}/)
  list(JOIN modules : modules)
  string(COMPARE NOTEQUAL ${label} model serial)
  add_test(NAME ${folder}_${name}
    COMMAND /usr/bin/python3 -B -m pytest -p no:cacheprovider -p plant ${CMAKE_CURRENT_SOURCE_DIR}/test_${name}.py)
  set_tests_properties(${folder}_${name} PROPERTIES LABELS ${label} RUN_SERIAL ${serial} TIMEOUT 1800
    ENVIRONMENT "COTIME_PREFIX=${PROJECT_BINARY_DIR};PYTHONPATH=${modules}" ${ARGN})
endfunction()

# cotime_test_module(name source) builds a fault module, or a library to preload, as tests/<name>.so.
function(cotime_test_module name source)
  add_library(${name} MODULE ${source})
  target_link_libraries(${name} PRIVATE cotime_platform)
  set_target_properties(${name} PROPERTIES PREFIX "" LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
endfunction()

cotime_add_subfolders()
