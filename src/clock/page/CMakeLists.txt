cotime_library(clock cotime_platform cotime_records cotime_transport_layout Threads::Threads)
target_include_directories(cotime_clock PUBLIC ${PROJECT_SOURCE_DIR}/include)
# A project that fetches this one may have set no build type, and reads must be quick all the same.
target_compile_options(cotime_clock PUBLIC $<$<CONFIG:>:-O2>)

# Only the agent links the writer, which needs more than applications do.
get_target_property(sources cotime_clock SOURCES)
list(FILTER sources EXCLUDE REGEX "/writer\\.cpp$")
set_target_properties(cotime_clock PROPERTIES SOURCES "${sources}")
if(COTIME_PROGRAMS)
  add_library(cotime_clock_writer STATIC writer.cpp)
  target_link_libraries(cotime_clock_writer PUBLIC cotime_clock cotime_transport)
endif()
