cotime_test(clock cotime_clock cotime::cotime)

add_subdirectory(library)
