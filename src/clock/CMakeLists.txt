cotime_library(clock cotime_platform cotime_records cotime_transport_layout Threads::Threads)
target_include_directories(cotime_clock PUBLIC ${PROJECT_SOURCE_DIR}/include)
# A project that fetches this one may have set no build type, and reads must be quick all the same.
target_compile_options(cotime_clock PUBLIC $<$<CONFIG:>:-O2>)

add_subdirectory(library)
