# The umask decided who could read or replace the clock

**Found by** the tester of the operator's tools.

**How it showed.** Under 077 applications could not open the clock. Under 000 anybody could replace it.

**Cause.** Folders and some files took the default mode.

**Fix.** The daemon and the agent set their own umask. The tool gives the folder of regions and the hook's records fixed modes, and leaves its umask alone for the user's own files.

**Tests.** `test_modes_do_not_depend_on_the_umask`, in tests/daemon/test_inherited_state.py. `test_the_hooks_records_have_their_own_modes`, in tests/daemon/test_lesser_users.py.
