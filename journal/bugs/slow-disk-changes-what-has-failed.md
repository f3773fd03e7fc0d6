# A slow state disk refuted the shared oscillator, and hid assumptions that had failed

Found by the tester of the operator's tools, by reading. The tests below then showed both halves.

## How it showed

A guest that booted with a hung state disk had `oscillator: refuted` until its next boot. An agent that found its page lost beside such a disk trusted floors that had failed, and then deleted the note of that failure.

## Cause

A disk that takes a second to answer counts as naming this boot. The agent then gave the note of failures half a second, and made up an answer: the shared oscillator has failed, and nothing else. It kept that for good.

## Fix

Nothing is made up. The region has a copy of the note, so a lost page needs no disk. The file names its boot, is read at every start however long that takes, and is not written before. What it adds is taken in between two rounds, and withdraws the bound.

With page and region both lost and the disk silent, the agent sees just what it sees at a boot with a hung disk, where it owes SYNCED within 3 s. So it goes by its settings until the disk answers, as it did before the assumption first failed.

The tests are in tests/storage/store/test_ailing_disks.py.
