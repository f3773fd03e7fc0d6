# The agent made an older copy of its page look whole again

**Found by** the audit, once it wrote older copies over the page with the agent alive.

**How it showed.** A handle took a private epoch, followed to the same file before the handover, and was SYNCED in the epoch that it had left. Once, the agent never noticed the copy.

**Cause.** Readers know such a copy by its head, which is below the generation in `PATH.last`. The agent's next publication moved that head up to date. If it came before the agent's own look at the head, no trace was left.

**Fix.** The agent looks at the head just before each move, too. If it is behind, the page is flagged as ended, and later publications keep the flag.

**Test.** `Damage.NoPublicationMakesSuchACopyLookWholeAgain`.
