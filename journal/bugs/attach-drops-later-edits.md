# `attach` and `detach` throw away NUMA cells that the user has edited

**Found by** the tester of virtual machines.

**How it showed.** An attached VM was given 2 cells, 16 memory slots and 8 GiB of room. `attach --all` made that 1 cell and 1 slot, and `detach` removed both elements. Each exited 0.

**Cause.** The metadata noted only the path of each addition, and `detach`, with which `attach` begins, removed whatever stood there by then.

**Fix.** An addition is taken back only while it is still as cotime wrote it. Otherwise it has become the user's. `attach` no longer adds a cell or `<maxMemory>` at all: see [attached-vm-cannot-be-resized.md](attached-vm-cannot-be-resized.md). 0.4.0 noted no sizes, so its additions go only if they are just what it would write for this VM.

**Test.** `test_attach_an_edit_attach_and_detach_leave_the_definition_with_that_edit`, on 150 drawn definitions that are compared byte for byte, and `test_so_are_later_edits_of_its_cell_and_room_kept`, in tests/packaging/test_attach_edits.py.
