# The library cannot be loaded once static thread-local storage is used up

**Found by** the second tester of the clock's fixes, on the programs after 0.4.0.

**How it shows.** `libcotime.so` is flagged `STATIC_TLS`, and needs 56 bytes of it. glibc keeps only a small reserve for libraries that are loaded late. If others have taken that, `dlopen` fails. 0.4.0 had no such flag. A program that is linked with the library is not affected.

**Cause.** Each call sets a recovery point, so that [a cut file](cut-page-kills-some-applications.md) does not kill a program whose filter fails `mmap`. The pointer to it is thread-local, in the initial-exec model.

| option | outcome |
|---|---|
| The default model | Not built. After `dlopen`, each thread's first read would call `malloc`, which may deadlock in a signal handler and may make a system call |
| TLS descriptors | Not built. They use the reserve while it lasts, and only then do the same |
| No recovery point | Not taken. A refusal at loading is better than a death in a read |
| A table of recovery points, keyed by the thread pointer | Taken |

**Fix.** A call takes one of 1,024 slots, found by a hash of the thread pointer, and frees it as it returns. So a thread that ends leaves nothing behind, and a call in a signal handler nests.

**Cost.** One more uncontended locked instruction in each call, and 64 KiB in each process. A call that finds 1,024 other threads inside the library has no recovery point, as none had in 0.4.0.

**Tests.** `test_the_library_loads_after_others_have_used_up_static_tls`, `Sandbox.ACutPageKillsNoApplication` for the recovery itself, and `Sandbox.EachOfManyThreadsRecoversFromACutByItself`.
