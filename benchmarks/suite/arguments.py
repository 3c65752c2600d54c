"""Parsers of command-line values."""

import argparse
import os
from pathlib import Path


def create_number_parser(number_type, minimum, maximum=1e9):
    def parse_number(text):
        try:
            if minimum <= number_type(text) <= maximum:
                return number_type(text)
        except ValueError:
            pass
        kind = "an integer" if number_type is int else "a number"
        raise argparse.ArgumentTypeError(f"expected {kind} from {minimum} to {maximum:.0f}, got '{text}'")

    return parse_number


def parse_launcher(text):
    if not (os.path.isfile(text) and os.access(text, os.X_OK)):
        raise argparse.ArgumentTypeError(f"expected the path of a bin/weir, but '{text}' is no executable file")
    return Path(text).resolve()


def parse_directory(text):
    if not os.path.isdir(text):
        raise argparse.ArgumentTypeError(f"'{text}' is not a directory")
    return Path(text)


def parse_setting(text):
    if "=" not in text:
        raise argparse.ArgumentTypeError(f"expected NAME=VALUE, got '{text}'")
    return text


parse_count = create_number_parser(int, 1)
parse_factor = create_number_parser(float, 0.01, 1000)
