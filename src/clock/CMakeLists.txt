cotime_library(clock cotime_platform Threads::Threads)
target_include_directories(cotime_clock PUBLIC ${PROJECT_SOURCE_DIR}/include)

add_subdirectory(library)
