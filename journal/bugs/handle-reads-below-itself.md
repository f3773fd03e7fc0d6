# A handle went back when its page or region was lost

**Found by** the soak of random faults (seeds 2467009302 and 394405850), the audit, and drawn histories on the library. The manual listed most cases as limits, and both checkers excused them.

**How it showed.** One handle's own readings fell, from one epoch to the next:

- by up to 1.3 s, when the region was cut short just after a marker;
- when the page was cut short during a publication, and the agent was then held for 50 ms;
- by up to 31 s, when files were lost while no agent ran;
- by 42 ms, when the counter went back under a marker with no date.

After the first of these, a handle that could not follow also fell by up to 2.6 s within the shared epoch. Of 1,000 drawn histories with dated markers, a handle went back in 96.

**Cause.** A handle remembered only its unbounded readings, and only within an epoch. All other order rested on the files, which these faults erase.

**Fix.**

- Every read raises the handle's *mark*: its highest time and the last consent that it has met, in one 16-byte compare-and-swap. The mark is loaded before the counter, so another thread's later reading is not taken for a fall.
- The mark goes with the handle to the next page. Below it the handle stands, unbounded, in a private epoch. Only [consent](../consent.md) lets it go.
- Every handle that stays behind on an ended page takes a private epoch.
- An agent that is a process of the host reads the reference itself after a cut of the region, and goes on as if it had been marked at that moment. That is above any marker that the cut erased.

**Cost.** A read takes 37 ns where it took 28. A prototype took 58 to 78 ns if two threads spun on one handle. A handle that has read far ahead, and whose page is then lost with no agent, stands until the new clock has passed it. The agent cannot see that, so `cotime doctor` does not report it. `cotime new-epoch` in the guest releases it.
So does one that was idle through both a handover and a consent before such a loss.

**Weighed.** A sealed memfd cannot be cut, but dies with the agent, and 0.4.0's library opens the page by name. A floor in the region is erased by the same cut.

**Tests.** `Order.*` in tests/clock/page/order_test.cpp, and `Histories.*` in tests/clock/page/histories_test.cpp. Both checkers now charge any fall of one handle, with planted falls in `Epochs.*` of tests/sim/judge/readings_test.cpp and in tests/audit/test_excuses.py.
What is left is in [handles-disagree-after-a-loss.md](handles-disagree-after-a-loss.md).

Over 20,000 fresh histories, half of them with undated and unmarked jumps, no handle read below itself.
