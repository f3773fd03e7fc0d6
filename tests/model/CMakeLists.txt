# model_test(name holds|breaks model [options...]); a model that breaks has a planted fault.
function(model_test name expected model)
  list(TRANSFORM ARGN PREPEND -D)
  cotime_check(model_${name} model
    COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/check ${expected} ${CMAKE_CURRENT_SOURCE_DIR}/${model}.pml ${ARGN})
endfunction()

model_test(page_stalls holds page ROUNDS=2)
model_test(page_death holds page DEATHS=1)
model_test(page_marker holds page TICKS=2 MARKS=1)
model_test(page_naive breaks page NAIVE)
model_test(page_undated breaks page TICKS=1 ROUNDS=0 MARKS=1 UNDATED)

# The wider searches, and the other planted faults.
function(long_model_test name)
  model_test(${name} ${ARGN})
  set_tests_properties(model_${name} PROPERTIES LABELS long)
endfunction()

long_model_test(page_threads holds page THREADS)
long_model_test(page_stairs holds page TICKS=2 MARKS=1 STAIRS=1)
long_model_test(page_two_markers holds page TICKS=1 MARKS=2)
long_model_test(page_two_markers_and_death holds page TICKS=1 MARKS=2 ROUNDS=0 DEATHS=1)
long_model_test(page_late_outwaited breaks page THREADS LATE_OUTWAITED)
long_model_test(page_no_reach breaks page TICKS=1 ROUNDS=0 MARKS=1 NO_REACH)
long_model_test(page_date_first breaks page TICKS=1 ROUNDS=0 MARKS=1 DATE_FIRST)
long_model_test(page_blind_flip breaks page TICKS=1 MARKS=1 BLIND_FLIP)
long_model_test(page_new_only breaks page TICKS=1 MARKS=1 NEW_ONLY)
long_model_test(page_no_last_stair breaks page TICKS=1 MARKS=1 STAIRS=1 NO_LAST_STAIR)

model_test(ring_stalls holds ring)
model_test(ring_rogue holds ring SENDERS=2 SCRIBBLES=2)
model_test(ring_cursor breaks ring CURSOR)
model_test(ring_stamp_first breaks ring STAMP_FIRST)
model_test(ring_no_checksum breaks ring NO_CHECKSUM)
