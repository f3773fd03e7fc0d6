# Alerts took a stratum for a class, and a restored boot for a new one

**Found by** the tester of the time sources, with the real Prometheus.

**How it showed.** One scrape of chronyd made a grandmaster of class 6 degraded for a day. A revert to a snapshot from before a reboot paged for faults that were long over.

**Cause.** Stratum and class share a series. And any change of a guest's boot id made its whole counts new.

**Fix.** A recorded series holds only classes, so the metric stays as it is. After a change of boot, the faults' ages decide. The rules also remember boots for 90 days, and one that comes back is no reboot. A revert to a boot that Prometheus never saw still raises the two warnings that have no age, but no page.

**Test.** "a stratum is no class" and "a revert to a snapshot of an earlier boot" in monitoring/rules_test.yml.
