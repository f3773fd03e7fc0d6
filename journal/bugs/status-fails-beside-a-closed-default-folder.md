# A plain user's `status` failed on a machine with the packaged daemon

**Found by** running the standby's tests as a plain user.

**How it showed.** `cotime status --regions DIR` and `cotime doctor` said "Permission denied [/dev/shm/cotime/entry]", though DIR was the user's own.

**Cause.** The command asks libvirt about its VMs only for the default folder, so it resolves both paths to compare them. The package closes the default folder to other users.

**Fix.** A folder that cannot be examined is taken to be another one.

**Test.** `Diagnosis.AFolderOfRegionsThatAPlainUserCannotExamineIsNotTheirs`, in tests/tools/cli/diagnosis_test.cpp.
