# A guest that is named `1.10` without quotes silently becomes `1.1`

Found by the tester of the operator's tools, on the programs of 0.4.0.

## How it showed

`name = 1.10` made the region `guest-1.1`, `2.0` made `guest-2`, `1_01` made `guest-101` and `3e2` made `guest-300`. Nothing was logged. `cotime mark 1.10` then finds no such guest, and the guests 1.1 and 1.10 get one region. In quotes, the name was kept.

## Cause

`Table::argument` prints a number back as text for every key that is no path (src/common/config/toml_file.cpp, `apply_file` in src/common/config/command_line.cpp).

## Fix

`name` and `identity` take the value's spelling from the file. Requiring quotes was turned down, since it would stop a program with `name = 1.5` at its upgrade.

## Tests

`test_a_name_without_quotes_is_kept_as_typed`, in tests/common/config/test_mistakes.py.
