"""Real applications whose files, rights or agent are taken from them."""

import mmap
import os
import shutil
import struct
import subprocess
import time

import pytest
from counter_file import CounterFile
from prerequisites import require_root
from rig import PREFIX, SOURCE, run, wait_for

SYNCED = 2
HEAD = 4096  # In the page: see clock/page/page.h.

# For each line of input it takes a reading, and prints its status, the nanoseconds it took and its time.
READER = r"""
#include <cotime.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <stdio.h>
#include <string.h>
#include <sys/prctl.h>
#include <time.h>
#include <unistd.h>

static long long now(void) {
  struct timespec time;
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec * 1000000000LL + time.tv_nsec;
}

int main(int count, char** words) {
  struct sock_filter allow = BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW);
  if (count > 2 && prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){1, &allow})) return 2;
  // A container sets the filter and then starts the program.
  if (count > 2 && !strcmp(words[2], "container")) return execl(words[0], words[0], words[1], NULL);
  cotime_clock* clock;
  if (cotime_open(NULL, &clock) || (count > 1 && (setgid(65534) || setuid(65534)))) return 2;
  while (getchar() != EOF) {
    const long long began = now();
    const cotime_reading reading = cotime_now(clock);
    printf("%d %lld %lld\n", reading.status, now() - began, (long long)reading.time_ns);
    fflush(stdout);
  }
}
"""

# It guards a mapping of its own with a handler that jumps out, and wants SIGUSR1 blocked meanwhile.
GUARDED = r"""
#define _GNU_SOURCE
#include <cotime.h>
#include <setjmp.h>
#include <signal.h>
#include <sys/mman.h>
#include <unistd.h>

static jmp_buf recovery;

static void on_fault(int signal) {
  sigset_t blocked;
  sigprocmask(SIG_BLOCK, NULL, &blocked);
  if (!sigismember(&blocked, SIGUSR1) || !sigismember(&blocked, SIGHUP)) _exit(3);
  if (sigismember(&blocked, SIGUSR2)) _exit(3);
  longjmp(recovery, signal);
}

int main(void) {
  struct sigaction action = {.sa_handler = on_fault, .sa_flags = SA_NODEFER};
  sigaddset(&action.sa_mask, SIGUSR1);
  sigset_t usual;
  sigemptyset(&usual);
  sigaddset(&usual, SIGHUP);
  sigprocmask(SIG_SETMASK, &usual, NULL);
  cotime_clock* clock;
  if (sigaction(SIGBUS, &action, NULL) || cotime_open(NULL, &clock)) return 2;
  volatile char* empty = mmap(NULL, 1, PROT_READ, MAP_SHARED, memfd_create("empty", 0), 0);
  for (volatile int fault = 0; fault < 5; ++fault) {
    if (!setjmp(recovery)) return 4 + *empty;
  }
}
"""


def compiled(program, source):
    if not program.exists():
        run("cc", "-x", "c", "-", "-o", program, f"-I{SOURCE}/include", f"-L{PREFIX}/lib",
            f"-Wl,-rpath,{PREFIX}/lib", "-lcotime", input=source)
    return program


class Reader:
    def __init__(self, plant, *words):
        program = compiled(plant.folder / "reader", READER)
        self.process = plant.start(program, *words, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0,
                                   env=os.environ | {"COTIME_CLOCK": str(plant.clock("press"))})
        wait_for(self.is_synced, 20, "SYNCED reading")

    def read(self):
        """Empty if it has died."""
        self.process.stdin.write(b"\n")
        return [int(word) for word in self.process.stdout.readline().split()]

    def is_synced(self):
        return self.read()[0] == SYNCED


@pytest.fixture
def counter(plant):
    plant.start_daemon()
    plant.boot("lathe")
    counter = CounterFile(plant.folder / "counter", plant.clock("lathe"))
    plant.boot("press", *counter.flags)
    return counter


def lose_the_page_of_a_program_that_dropped_root(plant, whose_filter):
    require_root()
    plant.folder.chmod(0o755)
    plant.start_daemon()
    plant.boot("press")
    free, filtered = Reader(plant, "drop-root"), Reader(plant, "drop-root", whose_filter)
    plant.clock("press").unlink()
    wait_for(plant.clock("press").exists, 20, "new page")
    wait_for(lambda: not filtered.is_synced(), 20, "notice of the loss")
    wait_for(free.is_synced, 20, "SYNCED reading")
    return filtered


def test_a_program_that_drops_root_under_a_containers_filter_follows_a_new_page(plant):
    filtered = lose_the_page_of_a_program_that_dropped_root(plant, "container")
    wait_for(filtered.is_synced, 3, "SYNCED reading under the filter")


def test_so_does_one_under_its_own_filter(plant):
    filtered = lose_the_page_of_a_program_that_dropped_root(plant, "own")
    wait_for(filtered.is_synced, 3, "SYNCED reading under the filter")


def test_a_handle_that_slept_through_a_page_runs_on_while_the_next_has_no_daemon(plant):
    plant.start_daemon()
    plant.boot("press")
    reader, page = Reader(plant), plant.clock("press")
    page.unlink()
    wait_for(page.exists, 20, "second page")
    plant.wait_until("press", "SYNCED")
    plant.kill(plant.daemon)
    plant.kill(plant.agents["press"])
    page.unlink()
    plant.start_agent("press")
    wait_for(page.exists, 20, "third page")
    stopped_at = reader.read()[2]
    wait_for(lambda: reader.read()[2] > stopped_at + 10**9, 10, "second of running on")
    plant.start_daemon()
    wait_for(reader.is_synced, 20, "SYNCED reading")


def test_a_programs_own_handler_for_sigbus_keeps_its_mask_and_flags(plant):
    plant.start_daemon()
    plant.boot("press")
    program = plant.start(compiled(plant.folder / "guarded", GUARDED),
                          env=os.environ | {"COTIME_CLOCK": str(plant.clock("press"))})
    assert program.wait(20) == 0


def test_a_program_survives_its_counter_file_being_cut_short(plant, counter):
    reader = Reader(plant)
    os.truncate(counter.path, 0)
    assert reader.read()


def die_while_publishing_a_slew_back(plant, counter):
    """It leaves the head as a death just after the swap of the ceiling does."""
    counter.jump(60 * 10**9)
    wait_for(lambda: plant.in_guest("press", "status")["needs_new_epoch"], 20, "slew back")
    plant.kill(plant.agents["press"])
    [word] = struct.unpack_from("<Q", plant.clock("press").with_suffix(".clock.ceiling").read_bytes())
    with plant.clock("press").open("r+b") as file, mmap.mmap(file.fileno(), 0) as page:
        [head] = struct.unpack_from("<Q", page, HEAD)
        struct.pack_into("<Q", page, HEAD, head - ((head - word) % 2 == 0))


def test_a_read_is_quick_though_the_agent_died_as_it_published_a_slew_back(plant, counter):
    reader = Reader(plant)
    die_while_publishing_a_slew_back(plant, counter)
    time.sleep(1)
    took_ns = reader.read()[1]
    assert took_ns < 10_000_000


def test_the_next_agent_starts_at_once_though_the_last_died_as_it_published_a_slew_back(plant, counter):
    die_while_publishing_a_slew_back(plant, counter)
    epoch = plant.in_guest("press", "now")["epoch"]
    time.sleep(3)
    began = time.monotonic()
    plant.start_agent("press", *counter.flags)
    plant.wait_until("press", "HOLDOVER")
    assert time.monotonic() - began < 2
    assert plant.in_guest("press", "now")["epoch"] == epoch


LOADER = r"""
#include <dlfcn.h>
#include <stdio.h>

// Loads the other libraries until one finds no room, and then the first.
int main(int count, char** words) {
  int next = 2;
  while (next < count && dlopen(words[next], RTLD_NOW)) ++next;
  if (count > 2 && next == count) return 2;
  puts(dlopen(words[1], RTLD_NOW) ? "loaded" : dlerror());
}
"""


def test_the_library_loads_after_others_have_used_up_static_tls(tmp_path):
    run("cc", "-x", "c", "-", "-o", tmp_path / "loader", input=LOADER)
    run("cc", "-x", "c", "-", "-o", tmp_path / "filler", "-shared", "-fPIC", "-ftls-model=initial-exec",
        input="static __thread char room[32]; char* use(void) { return room; }")
    fillers = [shutil.copy(tmp_path / "filler", tmp_path / f"filler{n}") for n in range(300)]
    load = [tmp_path / "loader", PREFIX / "lib/libcotime.so"]
    assert subprocess.check_output(load, text=True) == "loaded\n"
    result = subprocess.check_output(load + fillers, text=True)
    assert result == "loaded\n"
