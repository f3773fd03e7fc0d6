# A long path or idle connections kept applications from opening the clock

**Found by** a review of the limits, and the tester of the guards.

**How it showed.** With a clock's path of 100 characters, no unprivileged application could open it. Nor could one after another user had left 8 idle connections from outside the agent's pid namespace, or 1,120 from many processes.

**Cause.** A socket's address holds 108 bytes. Unread loans were counted by process id, which is 0 for every outsider and new at every fork, and the oldest were forgotten.

**Fix.** Both sides reach a long path through a descriptor. Unread loans are never forgotten, and each user may have 64.

**Tests.** `Sandbox.APathThatIsTooLongForASocketsAddressStillLends` and `Sandbox.OneUsersIdleProcessesKeepNoOtherUserFromBorrowing`.
