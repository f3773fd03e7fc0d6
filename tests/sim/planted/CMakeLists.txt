# The defects are linked around the product's own objects, or preloaded. None of this is ever installed.
set(planted ${PROJECT_BINARY_DIR}/tests/planted)

function(planted_program name part)
  add_executable(${name} $<TARGET_OBJECTS:cotime-${part}>)
  target_link_libraries(${name} PRIVATE cotime_${part} cotime_config ${ARGN})
  set_target_properties(${name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${planted})
endfunction()

planted_program(unflushed-host host cotime_planted_skipped_flush)
planted_program(unflushed-guest guest cotime_planted_skipped_flush)

planted_program(defective-guest guest)
target_sources(defective-guest PRIVATE agent_defects.cpp)
foreach(wrap IN ITEMS
    OBSERVE=_ZN6cotime4sync12Synchronizer7observeERKNS_3ptp6SampleE
    PUBLISHED=_ZN6cotime6rounds12AgentMachine2onERKNS0_9PublishedE
    STEER=_ZN6cotime4sync12Synchronizer5steerERKNS_5clock10ClockModelENSt6chrono10time_pointINS_8RawClockENS6_8durationIlSt5ratioILl1ELl1000000000EEEEEE
    WRITER=_ZN6cotime5clock9PublisherC1ERKNSt10filesystem7__cxx114pathERKNS0_7SourcesERNS_8platform11FaultPointsE)
  string(REGEX MATCH "(.*)=(.*)" _ ${wrap})
  target_compile_definitions(defective-guest PRIVATE ${CMAKE_MATCH_1}="${CMAKE_MATCH_2}")
  target_link_options(defective-guest PRIVATE LINKER:--wrap=${CMAKE_MATCH_2})
endforeach()

add_library(defective-reads MODULE read_defects.cpp)
target_include_directories(defective-reads PRIVATE ${PROJECT_SOURCE_DIR}/include)
set_target_properties(defective-reads PROPERTIES PREFIX "" LIBRARY_OUTPUT_DIRECTORY ${planted})

cotime_pytest(planted_defects live PROCESSORS 4)
cotime_pytest(boundaries model PROCESSORS 1)
