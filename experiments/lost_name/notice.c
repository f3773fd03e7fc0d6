// Two ways in which every read could learn that its region has been deleted.
//
//   cc -O2 notice.c -o notice && ./notice /dev/shm/scratch
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <linux/io_uring.h>
#include <poll.h>
#include <pthread.h>
#include <stdio.h>
#include <sys/epoll.h>
#include <sys/inotify.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

static const char* path;

static double now_ns(void) {
  struct timespec time;
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec * 1e9 + time.tv_nsec;
}

// Makes the file, and gives a word that the kernel raises when it loses its name.
static void* watch(void* unused) {
  close(creat(path, 0600));
  const int news = inotify_init();
  inotify_add_watch(news, path, IN_ATTRIB | IN_MOVE_SELF);
  struct io_uring_params layout = {0};
  const int ring = syscall(SYS_io_uring_setup, 1, &layout);
  if (ring < 0) perror("io_uring_setup"), _exit(1);
  char* const queues = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, ring, IORING_OFF_SQ_RING);
  struct io_uring_sqe* const request =
      mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, ring, IORING_OFF_SQES);
  *request = (struct io_uring_sqe){.opcode = IORING_OP_POLL_ADD, .fd = news, .poll32_events = POLLIN};
  *(unsigned*)(queues + layout.sq_off.tail) = 1;
  syscall(SYS_io_uring_enter, ring, 1, 0, 0, 0, 0);
  close(news), close(ring);
  return queues + layout.cq_off.tail;
}

int main(int count, char** arguments) {
  if (count != 2) return 2;
  path = arguments[1];
  setbuf(stdout, 0);
  close(creat(path, 0600));
  struct stat facts;
  const double start = now_ns();
  for (int call = 0; call < 100000; ++call) stat(path, &facts);
  printf("stat: %.0f ns\n", (now_ns() - start) / 100000);

  volatile unsigned* word = watch(0);
  const unsigned before = *word;
  unlink(path);
  printf("the word before and after a deletion: %u, %u\n", before, *word);

  word = watch(0);
  if (fork() == 0) usleep(100000), unlink(path), _exit(0);
  struct epoll_event event;
  const int result = epoll_wait(epoll_create(1), &event, 1, 1000);
  printf("an unrelated epoll_wait is interrupted: %d\n", result < 0 && errno == EINTR);
  wait(0);

  pthread_t opener;
  pthread_create(&opener, 0, watch, 0);
  pthread_join(opener, (void**)&word);
  usleep(100000);
  printf("the word with no deletion, once the opening thread has ended: %u\n", *word);
  return unlink(path);
}
