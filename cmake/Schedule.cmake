# When each test runs, and on which cores. In a virtual machine, work on other cores takes time from a test too, so
# no real program is tested beside a compiler, and the tests that measure microseconds run last, with no emulator either.
#
#   computing   the labels `build`, in the idle class, and `model`
#   mixed       every test that is in neither of the other stages. It starts once the builds have ended
#   measuring   the label `live`, unless the test only waits

add_custom_target(test_stages) # Its properties list the tests that each stage waits for.

# CTest starts long tests first, but a fresh clone has no times of its own. Each run writes Testing/durations.txt in
# the build, in the format of this file.
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/tests/durations.txt)
file(STRINGS ${PROJECT_SOURCE_DIR}/tests/durations.txt durations)
foreach(line IN LISTS durations)
  string(REPLACE " " ";" line ${line})
  list(POP_FRONT line name)
  set_property(TARGET test_stages PROPERTY seconds_of_${name} ${line})
endforeach()

# Sets `result` to the COST of one part of a test, in core-seconds. CTest starts whichever test fits the free cores,
# highest cost first. A wide test must start before narrow ones have scattered over the machine.
function(cotime_cost name parts cores result)
  get_target_property(seconds test_stages seconds_of_${name})
  if(NOT seconds)
    set(seconds 60) # A new test may be slow.
  endif()
  math(EXPR cost "1 + ${seconds} * ${cores} / ${parts}")
  set(${result} ${cost} PARENT_SCOPE)
endfunction()

# cotime_check(name label [PROCESSORS count] [WAITS] [PARTS count] COMMAND command... [ENVIRONMENT variables...]
#              [PROPERTIES properties...]) adds a test. Property tests get a fixed seed, unless RC_PARAMS has another.
#
# PROCESSORS  The test gets that many cores to itself, by default one, or all of a smaller machine. A build gets
#             that many jobs instead, on any cores.
# WAITS       It mostly waits: it measures no microseconds, never spins and runs no real-time loop. It still sees
#             that many cores, but holds only one, and shares them with its like.
# PARTS       Its cases, of pytest or GoogleTest, are dealt out to that many tests, named <name>.1 and so on.
function(cotime_check name label)
  cmake_parse_arguments(PARSE_ARGV 2 given WAITS "PROCESSORS;PARTS" "COMMAND;ENVIRONMENT;PROPERTIES")
  foreach(count IN ITEMS given_PROCESSORS given_PARTS)
    if(NOT ${count})
      set(${count} 1)
    endif()
  endforeach()
  if(name IN_LIST COTIME_SLOW_TESTS)
    list(APPEND label long)
  endif()

  if("build" IN_LIST label)
    set(kind compiles)
    set(held 2)
  elseif(given_WAITS)
    set(kind shared)
    set(held 1)
  else()
    set(kind own)
    set(held ${given_PROCESSORS})
  endif()

  if("live" IN_LIST label AND NOT given_WAITS)
    set(stage measuring)
    set(after "$<TARGET_PROPERTY:test_stages,before_measuring>")
  elseif("build" IN_LIST label OR "model" IN_LIST label)
    set(stage computing)
    set(after "")
  else()
    set(stage mixed)
    set(after "$<TARGET_PROPERTY:test_stages,before_mixed>")
  endif()

  if(kind STREQUAL compiles) # Others wait for it, so it starts first.
    cotime_cost(${name} 1 ${given_PROCESSORS} cost)
  else()
    cotime_cost(${name} ${given_PARTS} ${held} cost)
  endif()
  foreach(part RANGE 1 ${given_PARTS})
    set(test ${name})
    set(environment ${given_ENVIRONMENT})
    if(given_PARTS GREATER 1)
      set(test ${name}.${part})
      math(EXPR index "${part} - 1")
      list(APPEND environment GTEST_TOTAL_SHARDS=${given_PARTS} GTEST_SHARD_INDEX=${index})
    endif()
    if(kind STREQUAL compiles)
      set_property(TARGET test_stages APPEND PROPERTY before_mixed ${test})
    endif()
    if(NOT stage STREQUAL measuring)
      set_property(TARGET test_stages APPEND PROPERTY before_measuring ${test})
    endif()
    add_test(NAME ${test} COMMAND /usr/bin/python3 -I -B ${PROJECT_SOURCE_DIR}/tests/support/on_cores.py
      ${test} ${stage} ${kind} ${given_PROCESSORS} ${given_COMMAND})
    set_tests_properties(${test} PROPERTIES LABELS "${label}" PROCESSORS ${held} COST ${cost} TIMEOUT 3600
      DEPENDS "${after}" ENVIRONMENT_MODIFICATION "RC_PARAMS=string_prepend:seed=1 ;COTIME_TIME_SOURCE=set:off"
      ${given_PROPERTIES})
    set_property(TEST ${test} APPEND PROPERTY ENVIRONMENT ${environment})
  endforeach()
endfunction()
