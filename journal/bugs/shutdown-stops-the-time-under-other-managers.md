# A shutdown stopped daemon and standby under every guest that was not libvirt's

**Found by** the tester of the packages and launches, and for Proxmox by the tester who read the sources of outside software.

**How it showed.** At `systemctl poweroff`, a controller that took 3 s to come to rest had no exchange for 3.7 s. Stand-ins for Proxmox's two services found neither process.

**Cause.** Both units were ordered only before libvirt's target.

**Fix.** The daemon is also ordered before the machine's own agent and Proxmox's two services, so that it logs their guests' ends. But any list misses the next manager. So no shutdown stops the standby or its slice at all. It uses no disk, and ends with systemd's last signal to all processes.

**Cost.** On bare metal the agent's start, and on Proxmox the boot's VMs, wait for the daemon's first try, which is 10 s at most. Under another manager only the standby serves, so those last moments are not logged.

**Test.** `test_guests_are_served_until_the_last_of_them_has_stopped_at_a_shutdown` in tests/packaging/test_units.py, under the real systemd.
