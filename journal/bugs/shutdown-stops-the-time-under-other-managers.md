# A shutdown stopped daemon and standby under every guest that was not libvirt's

**Found by** the tester of the packages and launches, and for Proxmox by the tester who read the sources of outside software.

**How it showed.** At `systemctl poweroff`, a controller that took 3 s to come to rest had no exchange for 3.7 s. Stand-ins for Proxmox's two services found neither process.

**Cause.** Both units were ordered only before libvirt's target.

**Fix.** No shutdown stops the standby or its slice at all. It uses no disk, and ends with systemd's last signal to all processes. That needs no list of managers.

At first we also ordered the daemon before the machine's own agent and Proxmox's two services, so that it would log their guests' ends. The tester of this fix found that an order works at a start too. A daemon whose start hangs, or that keeps crashing, always has a job. So a killed agent was not started again for the 35 s that were watched, though the standby served. That order is gone.

**Cost.** Under any manager but libvirt, only the standby serves in a shutdown. So those last moments are not logged, and the time source's quality lapses. A host that does without a standby gains nothing.

**Test.** `test_guests_are_served_until_the_last_of_them_has_stopped_at_a_shutdown` in tests/packaging/test_units.py, under the real systemd. The next test there holds the agent's restart.
