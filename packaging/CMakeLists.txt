# A manual page takes its options from the program's own --help, so the two cannot disagree.
function(cotime_manual program section)
  set(page ${CMAKE_CURRENT_BINARY_DIR}/${program}.${section})
  set(template ${CMAKE_CURRENT_SOURCE_DIR}/man/${program}.${section}.in)
  set(script ${CMAKE_CURRENT_SOURCE_DIR}/man/render.cmake)
  add_custom_command(OUTPUT ${page}
    COMMAND ${CMAKE_COMMAND} -DPROGRAM=${PROJECT_BINARY_DIR}/bin/${program} -DVERSION=${PROJECT_VERSION}
      -DTEMPLATE=${template} -DPAGE=${page} -P ${script}
    DEPENDS ${template} ${script} ${ARGN})
  add_custom_target(${program}_manual ALL DEPENDS ${page})
  install(FILES ${page} DESTINATION ${CMAKE_INSTALL_MANDIR}/man${section})
endfunction()

cotime_manual(cotime 1 cotime_tool)
cotime_manual(cotime-host 8 cotime-host)
cotime_manual(cotime-guest 8 cotime-guest)

configure_file(man/cotime.3.in cotime.3 @ONLY)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/cotime.3 DESTINATION ${CMAKE_INSTALL_MANDIR}/man3)

# For guests whose kernel has no /dev/dax.
set(region_image ${CMAKE_CURRENT_BINARY_DIR}/region.img)
add_custom_command(OUTPUT ${region_image}
  COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/realtime/make-image ${region_image}
  DEPENDS realtime/make-image)
add_custom_target(region_image ALL DEPENDS ${region_image})
install(FILES ${region_image} DESTINATION share/cotime)
install(PROGRAMS realtime/mount-region DESTINATION libexec/cotime)
add_executable(power-off realtime/power_off.cpp)
install(TARGETS power-off DESTINATION libexec/cotime)

install(DIRECTORY ${PROJECT_SOURCE_DIR}/scenarios DESTINATION ${CMAKE_INSTALL_DATADIR}/cotime)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/monitoring DESTINATION ${CMAKE_INSTALL_DATADIR}/cotime
  PATTERN "*test*" EXCLUDE)
# The alerts link to the runbook there.
install(DIRECTORY ${PROJECT_SOURCE_DIR}/docs DESTINATION ${CMAKE_INSTALL_DATADIR}/cotime)
install(FILES chrony/chrony.conf chrony/cotime-set-back.service chrony/cotime-set-back.timer
        DESTINATION ${CMAKE_INSTALL_DATADIR}/cotime)

if(TARGET cotime_header_libraries)
  add_subdirectory(static)
endif()
