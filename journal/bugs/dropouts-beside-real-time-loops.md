# A guest now and then leaves SYNCED beside real-time loops

**Found by** the live test of full hosts.

**How it shows.** On four full cores, each with a real-time loop at half duty, one run in 10 to 50 has a dropout with no fault. It has also been seen just after a boot on a plain full host. The readings are honest HOLDOVER.

**Likely cause.** An exchange needs the agent and a responder to run at the same moment, and the loops' gaps seldom overlap. Just after a boot or a pause the margin is only 200 to 400 ms, and the gap between good rounds can be longer. [tails.md](../tails.md) has what was tried.
That is a guess. To provoke it, 18 guests on three such cores were paused 16 times in 45 s. None of those recoveries was followed by a dropout, so a young margin alone does not seem to be enough.

**Fix.** A responder that is kept from its core while a guest goes unserved now [takes real-time turns](../real-time-responders.md), so the gaps need not overlap.
The dropouts at half duty were too rare for our runs to prove them gone. At a higher duty they were common, and that page has the counts with the priority and without it.

**Test.** `test_no_guest_drops_out_beside_real_time_loops`, in tests/sim/live/test_full_hosts_long.py.
