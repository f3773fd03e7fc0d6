# With the tarball's library in a dynamic program, a read could overflow a signal handler's stack

**Found by** the tester of the clients, on the tarball of 0.8.0.

**How it showed.** A program read the clock in a handler, on a signal stack of 8,192 bytes, and its clock page was deleted. The manual says that a read needs 4 KiB there.

| how the program had the library | bytes that the read used | on 8,192 bytes |
|---|---|---|
| `libcotime.so` | 3,504 | ran on |
| `libcotime.a`, with `-static` or `-Wl,-z,now` | 3,504 | ran on |
| `libcotime.a`, in a dynamic program, or in a shared object as the guide describes | 5,592 | died of `SIGSEGV` |

A cut page and a lost region did the same. The kernel's own frame took 2,960 bytes on that machine.

**Cause.** `libcotime.so` is linked with `-z now`, so that no read looks up a symbol. The archive has the same objects, but the application links them, and by default it binds lazily. The first read that follows a new page then makes the first call of some function of the C library. The loader looks that up, and first saves the vector registers on the stack.

**Fix.** The library's objects are compiled with `-fno-plt`, so the loader binds their calls when it loads the program, however that was linked.

**Cost.** It was not measured.

**Test.** `test_no_read_looks_up_a_symbol_in_a_shared_object_that_holds_the_library`, in tests/packaging/test_static.py, with lazy binding too. It asks the loader what it has bound, since the bytes depend on the processor.
