# Checking the ceiling with Spin

The drawn histories run the real code, but only sample its schedules. The model is a sketch of that code, and tries every schedule. It was written first, from the protocol's prototype.

`tests/model/ceiling.pml` has members, an observer, a writer that stalls or dies at any step, and a host that marks the guest and moves its counter. A quantum is two units of time, the least in which
"inside the quantum" and "past it" differ. Every read uses a new handle, so that no handle's own mark can hide a fault. `files.pml` has the rule for lost files.

## What was searched

| search | states, from one starting time | seconds |
|---|---|---|
| one member, two offers | 264,000 | 3 |
| ... one offer, and the writer dies | 1,201,000 | 4 |
| ... one offer and a marker, dated or not | 1,574,000 | 5 |
| ... two markers | 3,891,000 | 7 |
| ... a marker and a death | 5,156,000 | 9 |
| an observer, an offer and a marker | 678,000 | 4 |
| a member, an observer and a marker | 1,181,000 | 5 |
| ... and an offer too. It holds, but is left out of the suite | 13,973,000 | 30 |
| lost files, two members, and an agent that dies | 2,192,000 | 4 |

About 2 s of each is the C compiler. The suite tries two starting times, which takes up to half as long again. The model of 0.5.0's page needed 8 GB for a marker and a death.

## The planted faults that it first missed

The protocol held from the first run, and so did five of the ten planted faults. That was the model's failing.

| fault | why it passed | cure |
|---|---|---|
| An offer is committed late; readers go by the head alone | The clock started at the foot of a quantum and ran at twice the reference, so every old reading was a foot. The late model was then below the ceiling's foot, and readers stood, in order | Start at either end of a quantum. Also assert that nobody stands before the first marker |
| The swap is not dropped for an observer | The clock had left its bound by the time that the two models parted, so no reading was SYNCED | The same starting times |
| A restart stores its word blindly | Restarts came only after markers, where the ceiling hardly moves | Let any round restart, as an exchange that refutes the model does |

Moving the start to the top of a quantum then hid two others: the signal that is not loaded again, and the bare date. So the model draws its start.

## What it showed

- With one member, the second look at the ceiling and the head is not needed for order: the member's own swap fails instead. An observer needs it, and also the dropping of a late swap. Without either, one SYNCED reading is below another.
- A new ceiling must hold its time before it has its name. The prototype renamed a ceiling of zeros and filled it afterwards, so a death in between lost the only record of the old clock. This came from writing `files.pml`, not from its search.
- Ending the old ceiling and reading it must be one instruction. With the read first, a member gets past the new clock's start.

## What it leaves out

Weak memory ordering, the tag's wrap, the host's published time, consent, and a marker whose date has yet to come. The drawn histories have all but the first.
