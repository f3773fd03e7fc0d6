"""Three cures for a fed clock that is set back, beside the real chronyd in an emulated VM.

    PYTHONPATH=tests/support:tests/utc pytest -s -p plant experiments/set_back/test_cures.py
"""

import time

import pytest
from test_chrony_in_vm import comparisons, vm  # noqa: F401

# A pause leaves the clock behind too, until chronyd has stepped it. So this acts only on a second look.
WATCH = r"""
behind() { cotime status --json | sed -n 's/.*"offset_ns": *-\([0-9]\{7,\}\).*/\1/p'; }
while sleep 0.25; do
  [ -n "$(behind)" ] && sleep 0.5 && ns=$(behind) && [ -n "$ns" ] || continue
  echo "$ns" >> /tmp/cures
  CURE
  sleep 2
done
"""
CURES = {"none": ":",
         "restart": "kill $(pidof chronyd); while pidof chronyd; do sleep 0.02; done; "
                    "chronyd -u root -l /tmp/chronyd.log",
         "prompt": "chronyc -m 'burst 4/4' refresh reselect 'reset sources' makestep",
         "step": 'chronyc -m "doffset -${ns}e-9" makestep'}


@pytest.mark.parametrize("cure", CURES)
def test_cure(vm, cure):  # noqa: F811
    vm.sh(f"echo {WATCH.replace('CURE', CURES[cure]).encode().hex()} | xxd -r -p > /tmp/watch;"
          " : > /tmp/cures")
    vm.sh("sh /tmp/watch >/tmp/watch.log 2>&1 &")
    for _ in range(3):
        comparisons(vm, 1)
        vm.sh("date -s @$(($(date +%s) - 6))")
        time.sleep(9)
        found = comparisons(vm, 1)
        first = next(each.utc for each in found if each.offset < -1e9)
        spans = [max(each.utc for each in found if abs(each.offset) > limit + each.bound) - first
                 for limit in (1e9, 1000)]
        print(f"\n{cure}: over 1 s off for {spans[0] / 1e9:.2f} s, over 1 us for {spans[1] / 1e9:.2f} s, "
              f"at most {max(each.offset for each in found)} ns ahead")
    print(vm.sh("cat /tmp/cures; tail -n 5 /tmp/watch.log"))
