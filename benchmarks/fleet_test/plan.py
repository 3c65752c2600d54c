"""The machines and the schedule of one test. Every machine derives the same plan from the same options."""

import json
from dataclasses import asdict, dataclass
from functools import cached_property

from suite.cluster import PORTS_PER_NODE
from suite.load import CLIENTS, Phase

NODES_PER_GENERATOR = 6
WRITES_PER_NODE = 10_000 / 3
ZONE_COUNT = 3
PLAN_FILE = "plan.json"
SCENARIOS = ("fault", "reboot", "steps")
# Stock clients, with a proxy on each generator.
PROXY_CLIENT = "proxy"
CLIENT_NAMES = (*CLIENTS, PROXY_CLIENT)

# The floor: the time for the probe's servers to start, and each client's warm-up and measurement.
PROBE_START_SECONDS = 8
PROBE_WARMUP_SECONDS = 20
PROBE_SECONDS = 12
# An unsharded client first takes about 7 s to connect.
PROBE_SLOT_SECONDS = PROBE_WARMUP_SECONDS + PROBE_SECONDS + 18
PROBE_MODES = ("sharded", "unsharded")
FORMATION_SECONDS = 35
GENERATOR_START_SECONDS = 15
# For the end of the checks, and for saving the results.
GENERATOR_END_SECONDS = 45
STEP_FACTORS = (1.5, 2, 3, 4, 5)
# The independent check loads the nodes, so it starts after the measured phase `healing`.
HEALING_SECONDS = 25
CHECK_SECONDS = 37


@dataclass(frozen=True)
class Run:
    """One load. Its times are in seconds since the epoch."""

    index: int
    scenario: str
    client: str
    start_time: int
    phases: tuple

    @property
    def name(self):
        return f"{self.index}-{self.scenario}-{self.client}"

    @cached_property
    def intervals(self):
        intervals, time = {}, self.start_time
        for phase in self.phases:
            intervals[phase.name] = (time, time + phase.seconds)
            time += phase.seconds
        return intervals

    @property
    def end_time(self):
        return self.intervals[self.phases[-1].name][1]


@dataclass(frozen=True)
class Plan:
    """Machines are numbered in this order: servers, one spare per `fault` run, generators."""

    server_count: int
    run_names: list
    start_time: int
    host_pattern: str
    base_port: int
    payload: str
    rate_factor: float
    duration_factor: float
    read_back_seconds: int
    has_floor: bool
    nodes_per_server: int

    @classmethod
    def load(cls, directory):
        return cls(**json.loads((directory / PLAN_FILE).read_text()))

    def save(self, directory):
        (directory / PLAN_FILE).write_text(json.dumps(asdict(self)))

    @property
    def servers(self):
        return range(self.server_count)

    @property
    def node_count(self):
        return self.server_count * self.nodes_per_server

    @property
    def spares(self):
        """The first also runs the operator's commands."""
        fault_count = sum(name.startswith("fault") for name in self.run_names)
        return range(self.server_count, self.server_count + max(1, fault_count))

    @property
    def generators(self):
        return range(self.spares.stop, self.spares.stop + self.node_count // NODES_PER_GENERATOR)

    @property
    def write_rate(self):
        return round(self.node_count * WRITES_PER_NODE * self.rate_factor)

    @property
    def sick_index(self):
        return self.server_count // 2

    @property
    def divergent_index(self):
        return self.sick_index + 1

    def get_host(self, index):
        return self.host_pattern.format(index)

    def get_port(self, index):
        """Machines that share a host name get different ports."""
        return self.base_port + (0 if "{" in self.host_pattern else PORTS_PER_NODE * self.nodes_per_server * index)

    def get_address(self, index, port_offset=0):
        return f"{self.get_host(index)}:{self.get_port(index) + port_offset}"

    def get_spare(self, run):
        return self.spares[sum(each.scenario == "fault" for each in self.runs[: run.index])]

    def get_probe_time(self, mode):
        return self.start_time + PROBE_START_SECONDS + PROBE_SLOT_SECONDS * PROBE_MODES.index(mode)

    @property
    def server_start_time(self):
        return self.get_probe_time(PROBE_MODES[-1]) + PROBE_SLOT_SECONDS if self.has_floor else self.start_time

    def create_phases(self, scenario):
        def create_phase(name, seconds, rate_factor=1):
            return Phase(name, max(1, round(seconds * self.duration_factor)), round(self.write_rate * rate_factor))

        baseline = (create_phase("start", 15), create_phase("warmup", 20), create_phase("healthy", 25))
        if scenario == "steps":
            return (*baseline, *(create_phase(f"x{factor:g}", 15, factor) for factor in STEP_FACTORS))
        preparation = (Phase("prepare", 12, self.write_rate),) if scenario == "fault" else ()
        healing = (create_phase("healing", HEALING_SECONDS), create_phase("check", CHECK_SECONDS))
        return (*baseline, *preparation, create_phase("fault", 60), *healing)

    @cached_property
    def runs(self):
        runs, time = [], self.server_start_time + FORMATION_SECONDS
        for index, name in enumerate(self.run_names):
            scenario, client = name.split(":")
            runs.append(Run(index, scenario, client, time + GENERATOR_START_SECONDS, self.create_phases(scenario)))
            time = self.get_deadline(runs[-1])
        return runs

    def get_deadline(self, run):
        """A generator that still runs then is ended."""
        return run.end_time + self.read_back_seconds + GENERATOR_END_SECONDS

    @property
    def end_time(self):
        return self.get_deadline(self.runs[-1])
