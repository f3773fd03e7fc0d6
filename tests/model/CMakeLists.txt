# model_test(name holds|breaks model [options...]); a model that breaks has a planted fault.
function(model_test name expected model)
  list(TRANSFORM ARGN PREPEND -D)
  add_test(NAME model_${name}
    COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/check ${expected} ${CMAKE_CURRENT_SOURCE_DIR}/${model}.pml ${ARGN})
  set_tests_properties(model_${name} PROPERTIES LABELS model TIMEOUT 1800)
endfunction()

model_test(page_stalls holds page)
model_test(page_two_rounds holds page TICKS=2 READS=1 ROUNDS=2)
model_test(page_death holds page TICKS=2 READS=1 DEATHS=1)
model_test(page_jump_and_death holds page TICKS=2 READS=1 ROUNDS=0 JUMPS=1 DEATHS=1)
model_test(page_naive breaks page READS=1 NAIVE)
model_test(page_no_marks breaks page TICKS=2 READS=1 ROUNDS=0 JUMPS=1 NO_MARKS)
model_test(page_no_offers breaks page READS=1 NO_OFFERS)
model_test(page_late_cleared breaks page LATE_CLEARED)

model_test(ring_stalls holds ring)
model_test(ring_rogue holds ring SENDERS=2 SCRIBBLES=2)
model_test(ring_cursor breaks ring CURSOR)
model_test(ring_stamp_first breaks ring STAMP_FIRST)
model_test(ring_no_seal breaks ring NO_SEAL)
