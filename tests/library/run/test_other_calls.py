"""The preloaded library leaves a program's other waits, modules, runtimes and errors as they were."""

import shutil
import sys

import pytest
from controller import MS, SLEEPS, STEP, report_of, under_run
from prerequisites import require
from rig import PREFIX, run


@pytest.mark.parametrize("offset_s", [3600, -5])
def test_other_waits_end_on_time_however_far_the_clock_has_drifted(press, offset_s):
    run(*under_run(press, "--period", "1ms", PREFIX / "tests/other_waits", offset_s), timeout=60)


PYTHON = """
import asyncio, ctypes, os, queue, signal, threading, time
libc = ctypes.CDLL(None)

def loop(ticks, period=10_000_000):
    global deadline
    for _ in range(ticks):
        deadline += period
        if libc.clock_nanosleep(1, 1, (ctypes.c_long * 2)(*divmod(deadline, 10**9)), None):
            return "interrupted"
        assert time.monotonic_ns() >= deadline

def wait_in_every_way():
    for wait in (time.sleep, threading.Event().wait, lambda span: asyncio.run(asyncio.sleep(span))):
        start = time.monotonic()
        wait(0.05)
        done.put(time.monotonic() - start)

done, deadline = queue.Queue(), time.monotonic_ns()
loop(5)
threads = [threading.Thread(target=wait_in_every_way) for _ in range(4)]
[thread.start() for thread in threads]
loop(20)
wait_in_every_way()
[thread.join() for thread in threads]
assert min(done.get(block=False) for _ in range(15)) > 0.0499
if os.fork() == 0:
    loop(30)
    os._exit(0)
loop(30)
assert os.wait()[1] == 0
signal.signal(signal.SIGALRM, lambda *_: None)
signal.setitimer(signal.ITIMER_REAL, 0.013, 0.013)
assert loop(1000) == "interrupted"
signal.setitimer(signal.ITIMER_REAL, 0)
"""


def test_a_python_program_with_a_loop_may_use_threads_forks_and_signals(press):
    log = run(*under_run(press, "--period", "10ms", sys.executable, "-c", PYTHON), timeout=60).stderr
    assert log.count("every 10.0 ms") == 2, log


JAVA = """
import java.util.concurrent.*;

public class Waits {
  interface Wait { void run() throws Exception; }

  public static void main(String[] arguments) throws Exception {
    var pool = Executors.newScheduledThreadPool(4);
    var results = new java.util.ArrayList<Future<Long>>();
    for (Wait wait : new Wait[] {() -> Thread.sleep(50),
                                 () -> new Semaphore(0).tryAcquire(50, TimeUnit.MILLISECONDS),
                                 () -> { synchronized (results) { results.wait(50); } }}) {
      results.add(pool.schedule(() -> {
        long shortest = Long.MAX_VALUE;
        for (int i = 0; i < 10; ++i) {
          long start = System.nanoTime();
          wait.run();
          shortest = Math.min(shortest, System.nanoTime() - start);
        }
        return shortest;
      }, 10, TimeUnit.MILLISECONDS));
    }
    for (var result : results) System.out.println(result.get());
    pool.shutdown();
  }
}
"""


def test_the_timed_waits_of_java_last_as_long_as_they_should(press, tmp_path):
    require(shutil.which("javac"), "Java")
    (tmp_path / "Waits.java").write_text(JAVA)
    result = run(*under_run(press, "--period", "1s", "sh", "-c", '"$0" -c "$1" && java Waits.java',
                            sys.executable, STEP), cwd=tmp_path, timeout=120)
    assert "every 1.00 s" in result.stderr
    assert [50 * MS <= int(span) < 800 * MS for span in result.stdout.split()] == [True] * 3, result.stdout


@pytest.mark.parametrize("case", ["absolute_sleep", "relative_sleep", "futex", "timerfd", "timer", "readv",
                                  "epoll", "unreadable_set", "unwritable_set"])
def test_a_bad_pointer_is_refused_as_the_kernel_refuses_it(press, case):
    run(PREFIX / "tests/bad_pointers", case, timeout=60)
    report_of(press, PREFIX / "tests/bad_pointers", case)


def test_a_thread_may_be_cancelled_anywhere_in_a_replaced_call(press):
    assert report_of(press, PREFIX / "tests/cancelled")["loops"]


def test_a_module_may_wait_for_a_thread_as_it_is_loaded(press):
    report_of(press, SLEEPS, "loads", PREFIX / "tests/waiting-driver.so")


def test_the_preloaded_library_brings_no_runtime_of_the_compiler(press):
    mapped = run(*under_run(press, "--period", "1ms", "cat", "/proc/self/maps")).stdout
    assert "libcotime-run.so" in mapped and "libstdc++" not in mapped and "libgcc_s" not in mapped


def test_a_program_with_address_sanitizer_starts(press, tmp_path):
    run("cc", "-fsanitize=address", "-xc", "-", "-o", tmp_path / "checked", input="int main() { return 7; }")
    run("setarch", "-R", *under_run(press, "--period", "1ms", tmp_path / "checked"), expect=7, timeout=60)


def test_the_program_gets_a_services_watchdog_and_sockets(press):
    as_systemd = ["sh", "-c", 'WATCHDOG_PID=$$ LISTEN_PID=$$ SYSTEMD_EXEC_PID=1 exec "$@"', "sh"]
    told = under_run(press, "--period=1ms", "sh", "-c", "echo $$ $WATCHDOG_PID $LISTEN_PID $SYSTEMD_EXEC_PID")
    own, *named = run(*as_systemd, *told, timeout=60).stdout.split()
    assert named == [own, own, "1"]
