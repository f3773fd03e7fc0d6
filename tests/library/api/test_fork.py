"""A fork while another thread is in the library."""

from rig import SOURCE, run

# The first cycle of a process needs a key for threads' data. If the library makes it only then, the program
# forks at that moment.
PROGRAM = """
#define _GNU_SOURCE
#include <cotime.h>
#include <dlfcn.h>
#include <pthread.h>
#include <semaphore.h>
#include <sys/wait.h>
#include <unistd.h>

static cotime_clock *handle;
static sem_t may_fork, has_forked;
static _Thread_local int is_opener;

int pthread_key_create(pthread_key_t *key, void (*at_exit)(void *)) {
  if (is_opener) sem_post(&may_fork), sem_wait(&has_forked);
  return ((typeof(&pthread_key_create))dlsym(RTLD_NEXT, "pthread_key_create"))(key, at_exit);
}

static int open_cycle(void) {
  cotime_cycle *cycle;
  return cotime_cycle_open(handle, 1000000, 0, 0, 0, &cycle);
}

static void *opener(void *nothing) {
  is_opener = 1;
  open_cycle();
  sem_post(&may_fork);
  return nothing;
}

int main(void) {
  if (cotime_open(NULL, &handle) != 0) return 2;
  sem_init(&may_fork, 0, 0);
  sem_init(&has_forked, 0, 0);
  pthread_t thread;
  pthread_create(&thread, NULL, opener, NULL);
  sem_wait(&may_fork);
  if (fork() == 0) alarm(20), _exit(open_cycle());
  sem_post(&has_forked);
  int status;
  wait(&status);
  pthread_join(thread, NULL);
  return status != 0;
}
"""


def test_a_child_can_open_a_cycle_though_its_parent_was_opening_its_first(clock, prefix, tmp_path):
    run("cc", f"-I{SOURCE}/include", "-xc", "-", f"-L{prefix}/lib", "-lcotime", "-o", tmp_path / "forks",
        input=PROGRAM)
    run(tmp_path / "forks", timeout=60)
