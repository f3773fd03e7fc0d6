# Most of a source file's compile time goes on library templates, which every file instantiates again. So a target's
# files are compiled in batches. Names that are private to a file must then differ within its folder.
option(COTIME_UNITY "Compile a target's sources in batches; off for tools that need a command for each file" ON)
set(COTIME_UNITY_BATCH 18 CACHE STRING "The most files in one batch")

# cotime_unity(target [EXCEPT sources...]). Code that measures or reads the time is left out, so that what the
# compiler inlines there does not depend on its neighbours. So is a file that another program uses alone, since a
# batch is linked whole.
function(cotime_unity target)
  cmake_parse_arguments(PARSE_ARGV 1 given "" "" EXCEPT)
  set_target_properties(${target} PROPERTIES UNITY_BUILD ${COTIME_UNITY} UNITY_BUILD_BATCH_SIZE ${COTIME_UNITY_BATCH})
  set_property(SOURCE ${given_EXCEPT} PROPERTY SKIP_UNITY_BUILD_INCLUSION ON)
  # GCC takes each file of a batch for a header, where a private type would be a mistake.
  target_compile_options(${target} PRIVATE $<$<CXX_COMPILER_ID:GNU>:-Wno-subobject-linkage>)
endfunction()
