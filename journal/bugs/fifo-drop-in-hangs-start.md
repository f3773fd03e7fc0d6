# A FIFO among the drop-ins makes the program wait for ever at its start

Found by the tester of the operator's tools, on the programs of 0.4.0.

## How it showed

With a FIFO at `host.conf.d/a.toml`, the daemon had neither exited, logged nor made its regions after 3 s. A folder of that name was refused at once, with exit code 2.

## Cause

`files_of` takes any entry with the right ending, and `read_text` opens it and waits for a writer (src/config/command_line.cpp, src/config/toml_file.cpp). The sleep hooks read the same files.

## Open

The suggested fix, which is untried: refuse a drop-in that is neither a regular file nor /dev/null.

The test is marked `fifo-drop-in-hangs-start` in tests/config/test_settings_bugs.py.
