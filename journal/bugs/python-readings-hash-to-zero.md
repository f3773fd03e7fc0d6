# On Python 3.14 every reading hashed to 0

**Found by** the tester of the clients.

**How it showed.** No equal copy of a reading was found in a set, and a set of 10,000 took 1 s to build, against 1 ms on Python 3.11.

**Cause.** The binding allocated its named tuples as zeroed memory. From 3.14 a tuple keeps its hash, with -1 for "not yet", so 0 was taken for the answer.

**Fix.** They are made by `tuple.__new__`, which knows the layout. Setting the one field under a version check would be quicker, by two short-lived tuples for each value, but would break again at the next change of layout.

**Test.** tests/library/python/test_newest.py builds the binding for Python 3.14, and compares the hash of each kind of value with a copy's.
