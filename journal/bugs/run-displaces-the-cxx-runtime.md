# The preloaded library displaced a program's own C++ runtime

**Found by** the tester of unchanged programs and the library.

**How it showed.** Under `cotime run`, conda's Python could not import SciPy. A program with AddressSanitizer did not start.

**Cause.** The system's libstdc++ was loaded first, with ours. The sanitizer refuses any library before its own.

**Fix.** libcotime, libstdc++ and libgcc are inside the preloaded library, and hidden. The command also turns off that check in `ASAN_OPTIONS`.

**Cost.** A fix in libstdc++ needs a rebuild of that library, as of the agent.

**Test.** `test_the_preloaded_library_brings_no_runtime_of_the_compiler`, in tests/library/run/test_other_calls.py. `test_a_program_with_address_sanitizer_starts` is beside it.
