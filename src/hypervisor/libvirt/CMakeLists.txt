pkg_check_modules(LIBVIRT REQUIRED IMPORTED_TARGET libvirt)

# A module, so that the tool runs in guests, which have no libvirt.
add_library(cotime-libvirt MODULE connection.cpp)
target_link_libraries(cotime-libvirt PRIVATE cotime_vm fmt::fmt PkgConfig::LIBVIRT)
set_target_properties(cotime-libvirt PROPERTIES PREFIX "" LIBRARY_OUTPUT_DIRECTORY ${COTIME_LIBEXEC_DIRECTORY})
install(TARGETS cotime-libvirt DESTINATION libexec/cotime)
