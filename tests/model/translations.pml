/* The translations: SystemClockWatch in the daemon and in the standby, over SharedState and a TranslationPage.
 *
 * Looks are numbered in the order of their commits. Each process may be stopped between any two steps, for any
 * time. The restartable sequence makes one step of the look at the version and the store of a word. With STALL
 * it does not, as when the host's own hypervisor holds the thread up.
 * Checked: the present version is always whole. The page is always whole, and never goes back to an earlier look.
 * It misses no look, unless two writers were overtaken. With STALL, it goes back by one look at most.
 *
 * Options: LOOKS for each process, and STALL.
 * Options that plant a fault:
 *   PRESENT_PLACE  a commit writes into the place of the present version
 *   BLIND_COMMIT   the version is stored, and not swapped
 *   NO_VERSION     stores to the page do not look at the version
 *   NO_SEQUENCE    they look, but are no restartable sequence
 *   ONE_LOOK       with STALL, they look only before the first word
 *   NO_CATCHING_UP the other's unfinished translation is not shown
 * Not modelled: weak memory ordering, several guests, the segments of the history, and notes that are deleted. A
 * value is two words, and is whole if they agree. */

#ifndef LOOKS
#define LOOKS 3
#endif

typedef Value {
  byte word = 1, checksum = 1
}

Value places[4], copies[2];
byte version = 4; /* Four times the look, plus its place. */
byte turn;
byte highest = 1, overtaken; /* For the check only. */

#define WHOLE(value) (value.word == value.checksum)
#define SHOWN copies[turn % 2]

inline check_page() {
#ifdef STALL
  assert(!WHOLE(SHOWN) || SHOWN.word + 1 >= highest || SHOWN.word + overtaken >= highest);
#else
  assert(WHOLE(SHOWN) && SHOWN.word >= highest && (SHOWN.word <= highest + 1 || overtaken > 1));
#endif
  highest = (WHOLE(SHOWN) && SHOWN.word > highest -> SHOWN.word : highest)
}

#if defined(NO_VERSION) || defined(ONE_LOOK)
#define CURRENT true
#else
#define CURRENT (version == own)
#endif

#if defined(STALL) || defined(NO_SEQUENCE)
inline store(place, value) {
  if :: !CURRENT -> goto done :: else fi;
  atomic { place = value; check_page() }
}
#else
inline store(place, value) {
  atomic { if :: CURRENT -> place = value; check_page() :: else -> goto done fi }
}
#endif

inline publish(shown) {
#ifdef ONE_LOOK
  if :: version != own -> goto done :: else fi;
#endif
  next = turn + 1;
  store(copies[next % 2].word, shown);
  store(copies[next % 2].checksum, shown);
  store(turn, next)
}

bit showing[2];

active [2] proctype Watch() {
  byte looks, own = 4, look = 1, seen, word, unfinished, place, next;
  do
  :: atomic { looks < LOOKS -> looks++; seen = version };
    if
    :: seen != own ->
      word = places[seen % 4].checksum;
      atomic {
        if
        :: word == seen / 4 && places[seen % 4].word == word -> look = word; unfinished = word; own = seen
        :: else -> goto done
        fi
      }
    :: else
    fi;
#ifdef PRESENT_PLACE
    place = own % 4;
#else
    place = (own % 4 == 2 * _pid -> 2 * _pid + 1 : 2 * _pid);
#endif
    atomic { places[place].word = look + 1; assert(WHOLE(places[version % 4])) };
    atomic { places[place].checksum = look + 1; assert(WHOLE(places[version % 4])) };
    atomic {
#ifndef BLIND_COMMIT
      if :: version != own -> goto done :: else fi;
#endif
      look++; own = 4 * look + place; version = own;
      overtaken = overtaken + showing[1 - _pid]; showing[_pid] = 1; showing[1 - _pid] = 0
    };
#ifndef NO_CATCHING_UP
    if
    :: unfinished != 0 && WHOLE(SHOWN) && SHOWN.word < unfinished -> publish(unfinished)
    :: else
    fi;
#endif
    publish(look);
done:
    atomic { showing[_pid] = 0; seen = 0; word = 0; place = 0; next = 0; unfinished = (look == unfinished -> look : 0) }
  od
}
