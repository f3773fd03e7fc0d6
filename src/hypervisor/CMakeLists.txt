find_package(pugixml REQUIRED)
pkg_check_modules(ACL REQUIRED IMPORTED_TARGET libacl)

cotime_library(vm cotime_platform cotime_regions Boost::headers fmt::fmt nlohmann_json::nlohmann_json
               pugixml::pugixml PkgConfig::ACL ${CMAKE_DL_LIBS})
# The daemon needs only those files, and so none of the libraries for XML.
cotime_unity(cotime_vm EXCEPT launch_record.cpp marking.cpp)

add_subdirectory(libvirt)
add_subdirectory(watcher)
