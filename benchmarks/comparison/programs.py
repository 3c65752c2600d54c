"""Fills the cache directory with the jars, the load generator and the disk delay library."""

import shutil
import sys
from pathlib import Path

from .common import REPOSITORY_DIRECTORY, run_command

SOURCE_DIRECTORY = Path(__file__).resolve().parent
COPY_GOAL = "org.apache.maven.plugins:maven-dependency-plugin:3.6.1:copy-dependencies"


def get_generator_class_path(cache_directory, system_name):
    """The measured client's own versions of shared libraries come first."""
    jars = [f"{REPOSITORY_DIRECTORY}/weir-cli/target/lib/*", f"{cache_directory}/clients/*"]
    return ":".join([f"{cache_directory}/classes", *(jars if system_name == "weir" else reversed(jars))])


def copy_jars(cache_directory, profile):
    """A copy of the POM marks the directory as complete and current."""
    pom_file, directory = SOURCE_DIRECTORY / "pom.xml", cache_directory / profile
    marker_file = directory / "pom.xml"
    if not marker_file.exists() or marker_file.read_text() != pom_file.read_text():
        for jar_file in directory.glob("*.jar"):
            jar_file.unlink()
        command = ["mvn", "-B", "-q", "-f", pom_file, f"-P{profile}", COPY_GOAL, "-DincludeScope=runtime"]
        run_command(*command, f"-DoutputDirectory={directory}", stdout=sys.stderr)
        shutil.copy(pom_file, marker_file)


def prepare_programs(options):
    cache_directory = options.cache_directory
    run_command(REPOSITORY_DIRECTORY / "bin/weir", "--version", stdout=sys.stderr)
    if "weir" in options.systems and not options.small:
        run_command(options.server, "train", "--dir", options.data_directory, stdout=sys.stderr)
    for profile in ["clients", *{"cassandra", "kafka"}.intersection(options.systems)]:
        copy_jars(cache_directory, profile)
    run_command(
        *(
            "javac",
            "-proc:none",
            "-cp",
            get_generator_class_path(cache_directory, "weir"),
            "-d",
            cache_directory / "classes",
        ),
        *SOURCE_DIRECTORY.glob("generator/*.java"),
    )
    source = REPOSITORY_DIRECTORY / "tools/disk-delay/disk_delay.c"
    run_command("gcc", "-O2", "-shared", "-fPIC", "-o", cache_directory / "disk_delay.so", source, "-ldl", "-lpthread")
