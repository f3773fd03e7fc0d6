# An old file that is put back brings a used consent with it

**Found by** the tester of the fix for [two lost files](two-lost-files-lose-a-consent.md), on the programs.

**Promise.** One consent sets the clock back once.

**How it showed.** The page or `PATH.last` is copied while a consent stands. The consent is used, and later the clock is 1,000 s ahead again. With no agent running, the copy is written over its file, and the other of the two is deleted, as is the region.
The next agent sets the clock back unasked, and an open handle falls by 998 s. The same happens if `PATH.last` was moved away while no agent ran, and is moved back.
It does not happen with no file put back, or with an old region, or with an old `PATH.last` if the region is left.

**Cause.** The newest of the consent's three copies counts, and only the stale one is left. `PageOwner::read_copy` knows a copied `PATH.last` by its inode, which stays the same here.
The case of the page is older than that fix. The case of `PATH.last` came with it, since that file held no consent before.

**Fix.** Those files are just as if the consent had never been used, so it takes a record elsewhere. Each consent now has a random id. When it ends, used or needless, the agent adds the id to `ended-consents` in the state folder.
An agent that finds a consent in the files asks that note first. The copies also name the last id that has ended, so a successor writes the note if its predecessor died too soon.
If the disk does not answer within a second, the consent counts as ended on a new page, and stands on one that is continued.

An old region had the same fault, for a consent from the host. Its word looked like a fresh one from 0.4.0's command. The region's own copy of the consent now shows that the word was taken.

| option that lost | why |
|---|---|
| Tie a consent to the lead that it was given for | The lead was 1,000 s both times, and a consent must also serve a lead that has grown |
| Publish the same id again, so that a handle refuses it | That guards only the handles that were open. The clock itself would still go back |
| Trust no lone copy | That brings back the bug of two lost files, and does nothing if all three are put back |
| Note the highest serial that has ended | Serials start again when every copy is lost, so later consents would be refused |
| Write the note before the step back | A disk that hangs would block every consent |

**Cost.** With a disk that hangs, an agent that finds a consent starts a second later, and drops the consent if its page was lost.

**Still open.** No record of the use is left in these cases, so the consent stands again.

| case | why |
|---|---|
| The state folder is lost too, or has taken no write since the use | Every file is then as it was before the use |
| The region was copied before any agent had read the host's consent, and is put back | That is just what a second `cotime new-epoch` on the host writes |

**Tests.** `test_a_file_that_is_written_back_brings_no_used_consent` and the one after it, in tests/packaging/test_mixed_consent.py. `KeptConsents.NorDoOldCopiesOfEveryFile` and `KeptConsents.NorDoesAnOldCopyOfTheRegionWithTheHostsWord`.

**Narrowed by the [ceiling](../ceiling.md).** A consent [names the epoch that may end](../consent.md#on-the-ceiling), so an old region brings none back, nor does one old file beside a true one. What is left needs the page and the ceiling both old or lost, and no word from the state folder. The guest then looks just as it did before the consent was used.

**Closed** by giving a consent [a file of its own](../consent.md#a-file-of-its-own), which cannot be copied. `test_no_used_consent_comes_back_though_the_state_folder_is_lost_too` passes.
