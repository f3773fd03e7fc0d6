# Real-time turns took 40% of a core where 20% are promised

**Found by** the tester of the exchange.

**How it showed.** With the daemon on two cores, one guest that kept asking cost a busy normal task 40% of its core. On one core it was 76%.

**Cause.** There are always four responders, and each kept to a fifth by itself.

**Fix.** Only the first raised responder on a core stays raised. The others serve on at normal priority. Each looks which core it is on at every turn, so this also covers one that roams, and a change of the daemon's cores.
One budget that all on a core share was the other choice. It needs shared arithmetic between threads that must not wait for each other, and gives the guests no more time.

**Test.** `test_a_core_has_real_time_turns_for_one_responder_whatever_a_guest_says`. The tester's load now costs the normal task 19%.

**Cost.** A daemon on two cores has half as much real-time service for a crowd.
