find_package(pugixml REQUIRED)
pkg_check_modules(ACL REQUIRED IMPORTED_TARGET libacl)

cotime_library(vm cotime_platform cotime_transport Boost::headers fmt::fmt nlohmann_json::nlohmann_json
               pugixml::pugixml PkgConfig::ACL ${CMAKE_DL_LIBS})
cotime_unity(cotime_vm)

add_subdirectory(libvirt)
