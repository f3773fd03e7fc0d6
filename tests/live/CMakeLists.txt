add_library(steppable-tai MODULE steppable_tai.cpp)
target_link_libraries(steppable-tai PRIVATE cotime_platform)
set_target_properties(steppable-tai PROPERTIES PREFIX "" LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)

foreach(name IN ITEMS by_hand scenarios scale simulator)
  add_test(NAME live_${name}
    COMMAND /usr/bin/python3 -B -m pytest -p no:cacheprovider ${CMAKE_CURRENT_SOURCE_DIR}/test_${name}.py)
  set_tests_properties(live_${name} PROPERTIES
    LABELS live RUN_SERIAL ON TIMEOUT 1800 ENVIRONMENT COTIME_PREFIX=${PROJECT_BINARY_DIR})
endforeach()
