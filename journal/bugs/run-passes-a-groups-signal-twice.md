# Under `cotime run`, a signal to the process group comes twice

**Open.** **Found by** the tester of applications.

**How it shows.** After `kill %1`, the program got SIGTERM twice. A controller that takes a second one for "stop at once" would skip its safe stop.

**Cause.** The program gets the group's signal itself, and the command passes its own on. The kernel does not tell the command whether a signal was for its group or for it alone.

**What was weighed.** A group of its own for the program would end that, but would also take it from the terminal and the shell's job control. Nothing was built.

**What to do.** Send the signal to the command's process id.

**Test.** None yet.
