# The target static_tarball, for scripts/package --static. It links the objects of the ordinary build once more, so
# the tarball holds the code that was tested. journal/static-tarball.md has the alternatives.

set(name cotime-static-${PROJECT_VERSION})
set(folder ${PROJECT_BINARY_DIR}/static)
set(tree ${folder}/tree)
file(CONFIGURE OUTPUT ${folder}/name CONTENT ${name})

# Sets `ours` to the static libraries that those targets link to, and `others` to the -l options for the rest.
function(cotime_libraries_under)
  set(inside fmt::fmt spdlog::spdlog tomlplusplus::tomlplusplus) # Debian has no archives: see header_libraries.cpp.
  set(ours "")
  set(others "")
  set(seen "")
  set(queue ${ARGN})
  while(queue)
    list(POP_FRONT queue each)
    string(REGEX REPLACE "^\\$<LINK_ONLY:(.*)>$" "\\1" each ${each})
    if(each IN_LIST seen OR each IN_LIST inside)
      continue()
    endif()
    list(APPEND seen ${each})
    if(each MATCHES "/lib([^/]+)\\.so[.0-9]*$")
      list(APPEND others -l${CMAKE_MATCH_1})
    elseif(TARGET ${each})
      get_target_property(type ${each} TYPE)
      if(type STREQUAL STATIC_LIBRARY)
        list(APPEND ours $<TARGET_FILE:${each}>)
      endif()
      foreach(property IN ITEMS LINK_LIBRARIES INTERFACE_LINK_LIBRARIES IMPORTED_LOCATION
                                IMPORTED_LOCATION_NONE IMPORTED_LOCATION_RELEASE)
        get_target_property(more ${each} ${property})
        if(more)
          list(APPEND queue ${more})
        endif()
      endforeach()
    endif()
  endwhile()
  return(PROPAGATE ours others)
endfunction()

# An imported target is seen only in the folder that has looked for it.
find_package(pugixml REQUIRED)
pkg_check_modules(ACL REQUIRED IMPORTED_TARGET libacl)
pkg_check_modules(PCAP REQUIRED IMPORTED_TARGET libpcap)

add_library(cotime_no_modules OBJECT EXCLUDE_FROM_ALL no_modules.cpp)

# The linker warns that name look-ups need glibc's modules at run time. With no_modules.cpp they do not.
function(cotime_static_program program target)
  cotime_libraries_under(${target})
  add_executable(${program}-static EXCLUDE_FROM_ALL $<TARGET_OBJECTS:${target}> $<TARGET_OBJECTS:cotime>
                 $<TARGET_OBJECTS:cotime_header_libraries> $<TARGET_OBJECTS:cotime_no_modules>)
  add_dependencies(${program}-static ${target})
  target_link_libraries(${program}-static PRIVATE -Wl,--start-group ${ours} ${others} -Wl,--end-group)
  target_link_options(${program}-static PRIVATE -static-pie
                      LINKER:--gc-sections,--strip-all,--wrap=dlopen,--wrap=dlerror,--wrap=iconv_open)
  set_target_properties(${program}-static PROPERTIES OUTPUT_NAME ${program} RUNTIME_OUTPUT_DIRECTORY ${tree}/bin
                                                     LINKER_LANGUAGE CXX SKIP_BUILD_RPATH ON)
endfunction()
cotime_static_program(cotime-guest cotime-guest)
cotime_static_program(cotime cotime_tool)

cotime_libraries_under(cotime)
add_custom_command(OUTPUT ${tree}/lib/libcotime.a
  COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/make-archive ${CMAKE_CXX_COMPILER} ${tree}/lib/libcotime.a $<TARGET_FILE:cotime>
          $<TARGET_OBJECTS:cotime> ${ours}
  DEPENDS make-archive cotime COMMAND_EXPAND_LISTS)

add_custom_target(static_tarball
  COMMAND install -Ds $<TARGET_FILE:cotime-run> -t ${tree}/lib/cotime
  COMMAND install -D ${PROJECT_SOURCE_DIR}/packaging/realtime/mount-region -t ${tree}/libexec/cotime
  COMMAND install -Dm644 ${region_image} ${PROJECT_SOURCE_DIR}/packaging/config/guest.toml -t ${tree}/share/cotime
  COMMAND cp -R ${PROJECT_SOURCE_DIR}/include ${tree}
  COMMAND tar -C ${tree} --sort=name --owner=0 --group=0 --mode=u=rwX,go=rX -czf ${folder}/tarball.tar.gz
          bin include lib libexec share
  DEPENDS cotime-guest-static cotime-static cotime-run region_image ${tree}/lib/libcotime.a)
