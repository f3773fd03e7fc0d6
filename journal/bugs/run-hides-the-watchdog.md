# Under `cotime run`, a service got no watchdog and no sockets

**Found by** the second tester of the clients.

**How it showed.** `sd_watchdog_enabled` and `sd_listen_fds` gave 0, so systemd would have killed a controller with `WatchdogSec=`.

**Cause.** systemd names the main process in the environment, and that is the command.

**Fix.** The child puts its own id in each such variable that names the command.

**Test.** `test_the_program_gets_a_services_watchdog_and_sockets`. It sets the variables as systemd does.
