"""Helpers of the storage reproducers."""
import sys

from .scenario import execute_commands, log_message, run_main

MIB = 1 << 20


def get_option(name, default):
    """Return the value after `name` on the command line, converted to the type of `default`."""
    return type(default)(sys.argv[sys.argv.index(name) + 1]) if name in sys.argv else default


def try_command(port, *arguments):
    """Return the reply, or a string that starts with CONNECTION_ERROR."""
    try:
        return execute_commands(port, [arguments])[0]
    except OSError as error:
        return f"CONNECTION_ERROR {error!r}"


def describe_reply(reply):
    return reply[:120] if isinstance(reply, str) else f"{len(reply[1])} siblings"


def list_exited_nodes(cluster):
    """Return {name: description} of the nodes whose process has ended."""
    exited_nodes = {}
    for name, process in cluster.processes.items():
        if process.poll() is not None:
            last_lines = cluster.read_log(name).strip().splitlines()[-1:]
            exited_nodes[name] = f"exit status {process.returncode}: {''.join(last_lines)[:160]}"
    return exited_nodes


def flip_byte(data_directory, marker, offset_in_value=100):
    """Invert one byte of each stored copy of the value that starts with `marker`. Return the number of copies."""
    copy_count = 0
    for path in sorted((data_directory / "store" / "segments").iterdir()):
        if path.suffix in (".log", ".values"):
            content = path.read_bytes()
            position = content.find(marker)
            if position >= 0:
                with open(path, "r+b") as file:
                    file.seek(position + offset_in_value)
                    file.write(bytes([content[position + offset_in_value] ^ 0xFF]))
                copy_count += 1
    return copy_count


def run_scenario(scenario):
    """Call run_main for a `scenario` that returns (is_correct, summary)."""

    def list_failures():
        is_correct, summary = scenario()
        log_message(summary)
        return [] if is_correct else [summary]

    run_main(list_failures)
