pkg_check_modules(SYSTEMD REQUIRED IMPORTED_TARGET libsystemd)

# A program of its own, so that the tool needs no D-Bus library in guests.
add_executable(cotime-watch-qemu main.cpp state_helper.cpp)
target_link_libraries(cotime-watch-qemu PRIVATE cotime_vm PkgConfig::SYSTEMD)
set_target_properties(cotime-watch-qemu PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${COTIME_LIBEXEC_DIRECTORY})
install(TARGETS cotime-watch-qemu DESTINATION libexec/cotime)
