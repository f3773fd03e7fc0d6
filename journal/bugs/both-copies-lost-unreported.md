# A calibration that both disks lose is gone, and nothing says so

**Found by** the design of [the two copies](../calibration-two-copies.md).

**How it shows.** Both disks come back without a record before either has been repaired from the other, and no program that knew it still runs. `show` then says that there is none. The bound is not affected.

**Cause.** There are two copies.

**Fixed where the region is left,** as the second reader asked. The last agent's offer there holds the whole record, and a daemon that read it in time already repaired its copy. But a new agent wrote an empty offer over it first.
It now keeps that record on offer until a copy has turned up. `Services.BothCopiesAreRepairedFromARegionThatIsLeft` checks it. An event log that is left could only hint at the loss, and is not asked.

**Why no fix is possible otherwise.** Two empty disks and a new region are exactly what a guest's first start has. A note that a record once existed would be a third copy, and could be lost with the others.

**Test.** `Services.TheLossOfBothCopiesIsReported`, in tests/storage/store, expected to fail.
