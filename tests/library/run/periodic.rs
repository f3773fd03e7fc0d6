// The loop `periodic until:PERIOD_NS`, as a Rust program has it. It prints the same lines.
use std::io::Read;
use std::time::{Duration, Instant};

extern "C" {
    fn clock_gettime(clock: i32, time: *mut [i64; 2]) -> i32;
}

fn truth() -> i64 {
    const CLOCK_MONOTONIC_RAW: i32 = 4;
    let mut time = [0; 2];
    unsafe { clock_gettime(CLOCK_MONOTONIC_RAW, &mut time) };
    time[0] * 1_000_000_000 + time[1]
}

fn main() {
    let period = Duration::from_nanos(std::env::args().nth(1).unwrap().parse().unwrap());
    std::thread::spawn(move || {
        let mut deadline = Instant::now();
        loop {
            deadline += period;
            std::thread::sleep(deadline.saturating_duration_since(Instant::now()));
            let fired = truth();
            println!("1 {} {} {} 0", period.as_nanos(), fired, deadline.elapsed().as_nanos());
        }
    });
    std::io::stdin().read_to_end(&mut Vec::new()).unwrap();
}
