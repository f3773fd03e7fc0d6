# A FIFO among the drop-ins makes the program wait for ever at its start

Found by the tester of the operator's tools, on the programs of 0.4.0.

## How it showed

With a FIFO at `host.conf.d/a.toml`, the daemon had neither exited, logged nor made its regions after 3 s. A folder of that name was refused at once, with exit code 2.

## Cause

`files_of` takes any entry with the right ending, and `read_text` opens it and waits for a writer (src/common/config/command_line.cpp, src/common/config/toml_file.cpp). The sleep hooks read the same files.

## Fix

A drop-in that is a pipe, a socket or a device other than /dev/null is refused by name. The main file may still be a pipe, since it was asked for.

## Tests

`test_a_fifo_among_the_drop_ins_is_refused_but_not_a_link_to_dev_null`, in tests/common/config/test_mistakes.py.
