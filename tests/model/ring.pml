/* The shared ring: Exchanger::send against RingWatcher, with Checksummed's checksum.
 *
 * A ticket is claimed by a plain load and a plain store, so senders may collide and the counter may go back.
 * Senders may stop for good at any step. A rogue writes what it likes over the tickets, the words and the
 * checksums, though it cannot guess a nonce that has not been written yet. Checked:
 *   whole    a message that passes its checksum is one that was sent, word for word;
 *   honest   its arrival stamp is no earlier than its sender's stamp;
 *   live     one look finds every message that was committed before it began and not written over, whatever
 *            the other senders left undone.
 *
 * Options that plant a fault: CURSOR (serve tickets in order), STAMP_FIRST, NO_CHECKSUM.
 * Not modelled: weak memory ordering, collisions of the checksum. */

#define SLOTS 2
#ifndef SENDERS
#define SENDERS 3
#endif
#ifndef SCRIBBLES
#define SCRIBBLES 0
#endif
#define RUBBISH 9

/* Sender n's message is the words (n, n) with the checksum n. */
byte tickets;
byte first[SLOTS], second[SLOTS], checksum[SLOTS];

/* For the checks only. Instead of times: who had taken its stamp, as a set of bits. */
byte stamped;
byte writes[SLOTS]; /* Bit n if sender n has written here; bit 0 for the rogue. */
byte committed;
byte received;

#define BIT(n) (1 << (n))
#define ALONE(slot, n) (writes[slot] == BIT(n))
#define WRITE(word, value, n) d_step { word[slot] = value; writes[slot] = writes[slot] | BIT(n) }

proctype Sender(byte n) {
  byte slot;
  slot = tickets;
  d_step { tickets = slot + 1; slot = slot % SLOTS }
  stamped = stamped | BIT(n);
  WRITE(first, n, n);
  WRITE(second, n, n);
  d_step { checksum[slot] = n; committed = committed | BIT(n) }
}

proctype Rogue() {
  byte slot, value, count;
  do
  :: atomic {
      count < SCRIBBLES -> count++;
      select (slot : 0 .. SLOTS - 1);
      if
      :: value = RUBBISH
      :: value = first[1 - slot] /* A copy of what it can see. */
      fi;
      if
      :: tickets++
      :: WRITE(first, value, 0)
      :: WRITE(second, value, 0)
      :: WRITE(checksum, value, 0)
      fi;
      slot = 0; value = 0
    }
  :: break
  od
}

proctype Daemon() {
  byte seen[SLOTS];
  byte slot, s, a, b, before, had_stamped, n;
#ifdef CURSOR
  byte cursor;
#endif
  do
  :: before = committed;
#ifdef STAMP_FIRST
    had_stamped = stamped;
#endif
    for (slot : 0 .. SLOTS - 1) {
      if
#ifdef CURSOR
      :: slot == cursor && checksum[slot] != seen[slot] -> cursor = (cursor + 1) % SLOTS;
#else
      :: checksum[slot] != seen[slot] ->
#endif
        s = checksum[slot];
        a = first[slot];
        b = second[slot];
        d_step {
#ifndef STAMP_FIRST
          had_stamped = stamped;
#endif
          seen[slot] = s;
          if
#ifdef NO_CHECKSUM
          :: a != RUBBISH && a != 0 ->
#else
          :: a == s && b == s && s != RUBBISH && s != 0 ->
#endif
            assert(a == b);               /* whole */
            assert(had_stamped & BIT(a)); /* honest */
            received = received | BIT(a)
          :: else
          fi;
          s = 0; a = 0; b = 0
        }
      :: else
      fi
    }
    atomic {
      for (slot : 0 .. SLOTS - 1) {
        for (n : 1 .. SENDERS) {
          assert(!(ALONE(slot, n) && (before & BIT(n))) || (received & BIT(n))) /* live */
        }
      }
      before = 0; had_stamped = 0
    }
  od
}

init {
  byte n;
  atomic {
    for (n : 1 .. SENDERS) { run Sender(n) }
    run Rogue();
    run Daemon()
  }
}
