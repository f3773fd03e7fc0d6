# A power cut after the installation loses the AppArmor line

**Found by** the tester of the operator's tools, by killing a QEMU 6 s after dpkg had ended.

**Cause.** dpkg flushes its own state, and `postinst` did not flush the line.

**Fix.** It does.

**Where else.** A host's pass was recorded and revoked with no flush either, so a cut could bring a revoked one back. Both flush now. That was found by reading, and has no test.

**Test.** `test_a_host_that_went_back_and_forward_has_its_deputy`, in tests/packaging/test_guide_steps.py, checks that the flush follows the line. It cuts no power.
