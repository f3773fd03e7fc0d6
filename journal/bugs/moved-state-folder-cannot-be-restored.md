# A packaged program could save nothing after a moved state folder was restored

**Found by** the tester of the operator's tools, with the packages in an emulated VM. 0.4.0 has it for every state folder.

**How it showed.** The agent had `state = "/data/cotime"` and `ReadWritePaths=/data/cotime`, as the sample settings advised. The folder was moved aside and a backup copied in, as the manual says.
Every save then failed with "Read-only file system", and so did the event log, until the agent was restarted by hand. The same steps on /var/lib/cotime worked.
With the folder missing, systemd did not start the agent at all, so the guest had no clock.

**Cause.** [The restart that renews systemd's mount](packaged-state-folder-cannot-be-restored.md) watched only `$STATE_DIRECTORY`, which is the unit's own folder whatever the settings say. And a path in `ReadWritePaths=` must exist, unless it has a dash in front.

**Fix.** The folder that `state` names is watched too. No start makes that one, so the program stops only once it is there again. The sample settings now advise [a line that lets the folder be missing](failed-disk-under-a-moved-folder-blocks-a-start.md).

| option that lost | why |
|---|---|
| Treat both folders alike | After a deletion the program would stop, and a unit with no dash could not start it again. That would trade the calibration for the clock |
| Advise `Environment=STATE_DIRECTORY=` for a moved folder | The unit gives that folder and all that it holds to its user, which would harm a folder that is shared. It would not help a plant that followed the earlier advice |

**Test.** `test_a_folder_that_a_setting_names_is_waited_for_since_no_start_makes_it`, in tests/storage/store/test_ailing_disks.py.
