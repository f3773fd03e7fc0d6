# The simulator did not compare private epochs, and the audit misnamed a fall

**Found by** the tester of the clock's fixes, by reading.

**How it showed.** Two handles that drew one private id could be out of order in it, and the simulator passed them. Nor did it compare the first reading of a handle that came back to a shared epoch.
The audit counted the fall of a handle of 0.4.0's library as `handles-disagree-after-a-loss`, which is about two handles.

**Cause.** `SharedMaxima` assumed what it should check, that nobody else reads in a private epoch. The audit kept both kinds of fall in one list.

**Fix.** Private epochs have slots of their own, and a parted reader still looks at the shared one. The audit counts that fall as `older-library-reads-below-itself`, and excuses no more than before.

**Tests.** `Epochs.TwoReadersInOnePrivateOneAreComparedAndSoIsOneThatComesBack`, and `test_the_fall_of_an_older_librarys_handle_is_counted_as_its_own`.
