"""A loopback cluster with all four secrets."""

from .cluster import Cluster
from .scenario import log_message

SECRETS = {
    "password": "client-Zq81xk",
    "read_only_password": "reader-Lm42vb",
    "operator_password": "operator-Tt07wd",
    "peer_secret": "peer-Hh55ne",
}
CLIENT_PASSWORD, READ_ONLY_PASSWORD, OPERATOR_PASSWORD, PEER_SECRET = SECRETS.values()


class SecuredCluster(Cluster):
    """Nodes with the default settings and JVM options, apart from the secret files."""

    def __init__(self, settings=(), is_small=False):
        super().__init__()
        if not is_small:
            self.use_default_configuration()
        self.settings += settings
        self.password, self.operator_password = CLIENT_PASSWORD, OPERATOR_PASSWORD
        self.cli_environment = {"WEIR_PASSWORD": CLIENT_PASSWORD, "WEIR_OPERATOR_PASSWORD": OPERATOR_PASSWORD}
        for name, value in SECRETS.items():
            (self.directory / name).write_text(value + "\n")
            self.settings.append(f"auth.{name}_file={self.directory / name}")

    def log_exit_causes(self):
        for name, exit_status in self.list_exited_nodes().items():
            lines = [line for line in self.read_log(name).splitlines() if "Error" in line or "Exception" in line]
            log_message(f"{name} exited with status {exit_status}: {' | '.join(lines[-2:])[:300]}")
