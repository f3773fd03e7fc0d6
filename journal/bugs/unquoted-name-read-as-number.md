# A guest that is named `1.10` without quotes silently becomes `1.1`

Found by the tester of the operator's tools, on the programs of 0.4.0.

## How it showed

`name = 1.10` made the region `guest-1.1`, `2.0` made `guest-2`, `1_01` made `guest-101` and `3e2` made `guest-300`. Nothing was logged. `cotime mark 1.10` then finds no such guest, and the guests 1.1 and 1.10 get one region. In quotes, the name was kept.

## Cause

`Table::argument` prints a number back as text for every key that is no path (src/config/toml_file.cpp, `apply_file` in src/config/command_line.cpp).

## Open

The suggested fix, which is untried: require quotes for `name` and `identity`, as for paths, unless the value is a plain whole number.

The test is marked `unquoted-name-read-as-number` in tests/config/test_settings_bugs.py.
