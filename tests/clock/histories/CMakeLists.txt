# The protocol's own sources once more, with a call to the scheduler at each shared word.
set(protocol bound_checker entry handle page shortcut snapshot terms trail writer)
list(TRANSFORM protocol REPLACE "(.+)" "${PROJECT_SOURCE_DIR}/src/clock/page/\\1.cpp")
add_library(stepped_clock STATIC ${protocol} guest.cpp)
target_link_libraries(stepped_clock PUBLIC cotime_base cotime_platform cotime_records)
target_include_directories(stepped_clock PUBLIC ${PROJECT_SOURCE_DIR}/include ${PROJECT_SOURCE_DIR}/tests)
target_compile_definitions(stepped_clock PRIVATE COTIME_STEPPED)
# A snapshot copies the threads' stacks, which no sanitizer can follow.
target_compile_options(stepped_clock PRIVATE -fno-sanitize=all)

cotime_test(histories stepped_clock PROCESSORS 1)
