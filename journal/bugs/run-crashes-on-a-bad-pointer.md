# Under `cotime run`, a bad pointer was a crash and not `EFAULT`

**Found by** a tester of `cotime run`, in `clock_nanosleep`.

**How it showed.** A call that the kernel refuses with `EFAULT` ended the program with `SIGSEGV`.

**Cause.** The library read the program's memory before the kernel had. We went through every replaced call:

| call | what was wrong |
|---|---|
| `clock_nanosleep`, `nanosleep`, futexes by `syscall`, `epoll_pwait2` | It read the time |
| `timerfd_settime`, `timer_settime` | It read the setting. It also mishandled a bad place for the old one, with which the kernel still makes the setting |
| `select`, `pselect` | It read and wrote the sets |
| `readv` | It read the list of parts |
| `clock_gettime`, the time-outs of `ppoll` and both `select`s, and the timed waits of threads and semaphores | Nothing: the C library or the vDSO follows those pointers itself |

**Fix.** The kernel looks first. The library makes the program's own kind of call, with another argument that is refused only after the memory has been read, such as a timer of -1.
So a seccomp filter that goes by the calls' numbers needs no change, as it would for `process_vm_readv`. A handler for `SIGSEGV` would displace the program's.

**Cost.** One more system call, which returns at once, before each such sleep, wait or setting. None comes between a tick and the program. A filter that lists the clocks of `clock_nanosleep` must allow the thread's own CPU clock.

**Test.** `test_a_bad_pointer_is_refused_as_the_kernel_refuses_it` runs nine cases with `cotime run` and without.
