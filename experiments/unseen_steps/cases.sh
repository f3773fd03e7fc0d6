#!/bin/sh
# It sets the system clock, so run it only in an emulated VM, as `hold cases.sh`, with timer.patch applied.
verdict() { cotime audit --since "$1" --until "$1" --state "$state" --json | grep -o '"verdict":"[a-z]*"' | tail -n 1; }
start() {
  cotime-guest --pauses-are-marked --oscillator shared --state "$state" 2>/dev/null &
  sleep 12
}
stop() { kill $! && wait $!; }

for steps in "" "-6000 6000" 1; do
  state=$(mktemp -d)
  start
  moment=$(date -u -d "@$(($(date +%s) - 6))" +%Y-%m-%dT%H:%M:%SZ)
  stop
  for ms in $steps; do hold --step "$ms"; done
  before=$(verdict "$moment")
  start
  echo "steps '$steps': $before with no agent, $(verdict "$moment") under the next"
  stop
done
