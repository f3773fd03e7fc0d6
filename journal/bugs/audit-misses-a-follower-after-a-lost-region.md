# `audit` said good for one reading after a region was lost at an agent's start

**Found by** a soak of 12 guests with lost files. **Open, and not traced.**

**How it showed.** An agent was down for 5 s, and its region was deleted 5 to 15 ms before the next one was launched. One or two seconds later, a handle got a single reading with no bound, which took 0.8 ms, as following does.
The host's audit called that moment good. It showed in two of three runs of one seed, on overloaded cores. The guest may have lost other files earlier.

**What was tried.** A test deleted the region 0 to 16 ms after the launch, beside an idle application, with no time down. None of 32 runs was wrongly good.
By reading, each way through `Publisher::replace` and `Publisher::mend` watches the old page if that still has its name. A handle that follows without the region's markers follows again later, while it holds no old page. That is the likeliest place.

The same soak once had 0.75 s of SYNCED readings called bad, as `region_deleted`, before a region was cut short under a dead agent. That line starts at the daemon's last look.

**Test.** None, since it does not yet repeat at will.
