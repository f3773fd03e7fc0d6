# A second consent on the host is cleared with the first

**Found by** the developer of `ConsentKeeper`, from reading the code. It was shown on that class alone, since it takes a stop within some microseconds.

**Promise.** If `cotime new-epoch` exits 3, the consent takes effect when the guest answers.

**How it showed.** The agent used the host's consent, and was paused or died before it had cleared the word. A second command wrote the same word again. The agent, or its successor, cleared it as spent.

**Cause.** The word is one flag, and nothing told a second command from the first.

**Fix.** The agent clears the seal once it has written the consent down. Each command seals the word anew, so a sealed word is a new consent, and is not cleared.
The look at the seal and the clearing are still two instructions, between which a pause could fall. The command of 0.4.0 leaves no seal, and is merged as before.

**Test.** `KeptConsents.TheHostsSecondDoesNotEndWithItsFirst`, in tests/agent/consent_keeper_test.cpp.
