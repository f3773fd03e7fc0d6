# Writes PAGE from TEMPLATE, with @HELP@ taken from PROGRAM's --help, and from that of each of its commands.

# Appends the help of the command that ARGN names, and of those below it, to HELP.
function(append_help)
  execute_process(COMMAND ${PROGRAM} ${ARGN} --help OUTPUT_VARIABLE text COMMAND_ERROR_IS_FATAL ANY)
  cmake_path(GET PROGRAM FILENAME name)
  string(REPLACE "${PROGRAM}" "${name}" text "${text}")
  string(REGEX MATCH "\nSubcommands:.*" listing "${text}")
  string(REGEX MATCHALL "\n  [a-z-]+" commands "${listing}")

  string(STRIP "${text}" roff)
  string(REPLACE "\\" "\\e" roff "${roff}")
  string(REPLACE "-" "\\-" roff "${roff}")
  # A row of one of the help's tables becomes a tagged paragraph.
  string(REGEX REPLACE "\n  ([^ \n]+( [^ \n]+)*)( *\n)? *" "\n.TP\n.B \\1\n\\\\&" roff "${roff}")
  string(REGEX REPLACE "\n +" "\n\\\\&" roff "${roff}")
  string(REGEX REPLACE "\n+(Usage:|Options:|Positionals:|Subcommands:)" "\n.PP\n\\1" roff "${roff}")
  string(REGEX REPLACE "\n\n+" "\n.PP\n" roff "${roff}")
  if(ARGN)
    list(JOIN ARGN " " words)
    string(APPEND HELP ".SS ${name} ${words}\n")
  endif()
  string(APPEND HELP "${roff}\n")

  list(FILTER commands EXCLUDE REGEX " sim$")  # Another program, which may not be built or installed.
  foreach(command IN LISTS commands)
    string(STRIP "${command}" command)
    append_help(${ARGN} ${command})
  endforeach()
  set(HELP "${HELP}" PARENT_SCOPE)
endfunction()

append_help()
string(STRIP "${HELP}" HELP)
configure_file(${TEMPLATE} ${PAGE} @ONLY)
file(TOUCH ${PAGE})
