# The manual's Rust sample did not build on Debian 12

**Found by** the developer of the checks, once CI no longer skipped the test for want of a compiler.

**How it showed.** Debian's Rust 1.63 has no `std::ffi::c_char`.

**Cause and fix.** That name is from 1.64. The sample now uses `std::os::raw`, which every version has. CI installs Rust and Go.

**Test.** `test_the_program_builds_and_runs`, in tests/library/api/test_manual.py.
