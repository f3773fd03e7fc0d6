# The libvirt hook takes time in the square of a definition's length

**Found by** the tester of virtual machines.

**How it showed.** A launch took 10 s at 100 kB and 27 s at 160 kB, and `virsh list` waited meanwhile.

**Cause.** The script looked for a string with `${xml##*"$refusal"*}`. With no match, dash tries the pattern on every prefix.

**Fix.** It uses `case`, which is linear. The launch at 160 kB takes 1 s, as it does for a VM that is not attached.

**Test.** `test_the_hook_is_quick_on_a_long_definition`, in tests/packaging/test_definitions.py.
