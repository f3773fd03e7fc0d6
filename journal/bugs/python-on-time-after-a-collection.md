# Python's waits said ON_TIME and returned 60 ms late

**Found by** the tester of the clients.

**How it showed.** A single thread kept its ticks in a list, with a tolerance of 0.1 ms. Up to 114 of 60,000 were ON_TIME though a garbage collection had held up the return, by up to 60 ms.

**Cause.** The binding took its verdict, and then made the two tuples of the result. In a tight loop those are the only objects that the collector counts, so every collection fell just there.

**Fix.** The tuples are made before the wait, and filled in after it. Integers are not counted, so making those is safe. A collection now comes before the wait, and a tick that it delays is LATE.

- From Python 3.12 an allocation only schedules the collection, for the next bytecode. Making the tuples early would not be enough, so the binding also calls `PyErr_CheckSignals`, which runs it.
- Another thread could find a half-made tuple through `gc.get_objects`. So the tuples are taken off the collector's list. They hold only numbers and enum members, and can be in no cycle.
- Advising `gc.disable()` was the other option. It leaves the default wrong.

**Test.** `test_no_garbage_collection_comes_between_the_verdict_and_the_caller`, in tests/library/api/test_cycle.py. It sets the threshold to 1, and compares the time of the last collection with the verdict's.
