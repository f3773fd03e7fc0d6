# Consent as a setting of the host

## The problem

A VM that moves to a host with less uptime has a clock that is ahead, and stops until somebody consents to a step back. `attach --may-change-epoch` consents in advance, but costs each VM a cold restart.
The setting had to hold at once, end when it is taken away, and add no new kind of consent. Agents of 0.7.0 should gain from it too.

## The options

| option | agents of 0.7.0 | what goes wrong |
|---|---|---|
| The hook copies the setting into the launch record | gain at once | It holds only from the next launch, and outlasts the setting. Processes and provisioned VMs have no launch |
| The daemon writes the launch record's consent | gain at once | That record vouches for the counter, and has one writer. Root's hook does not wait for a lock of the daemon's user, so a daemon that stalls could write an old record over a new one. A downgrade would leave the consent standing |
| The daemon runs `new-epoch` for any guest that waits | gain | It looks four times a second, and a move may cost only 100 ms |
| **A word in the daemon's announcement** | do not read it | |

We meant to take the second, until we read what the folder's lock does for root. We took the last, and the third for agents of 0.7.0 alone.

The word travels under one checksum with the timescale. So an agent can never see a new timescale with an old daemon's consent, and needs no order between two writes. A daemon of 0.7.0 writes 0 there.
A VM that arrives while the daemon is away has a new region, and waits for a daemon in any case. It then gets the word with its first exchange.

An agent of 0.7.0 gets the consent of `cotime new-epoch`, which names one epoch. That consent would also cover a counter that has leapt on the same timescale, and would outlast the setting.
So the daemon gives it only to an agent that keeps its rounds, and whose epoch is on another timescale. A test runs both releases' agents through a move with and without the setting, and through a leap.
