# The headers that lay out shared memory are all that libcotime needs.
add_library(cotime_transport_layout INTERFACE)
target_link_libraries(cotime_transport_layout INTERFACE cotime_records)

if(COTIME_PROGRAMS)
  cotime_library(transport cotime_transport_layout cotime_platform)
endif()
