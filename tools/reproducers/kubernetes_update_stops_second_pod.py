#!/usr/bin/env python3
"""An update of deploy/kubernetes/weir.yaml must stop no pod while another is not ready, and must finish afterwards.

It runs etcd, kube-apiserver and kube-controller-manager from PATH, with kubectl. There is no kubelet, so the script
sets each pod's status. --rolling restores the RollingUpdate strategy of release 0.4.0, which shows the bug.
"""
import contextlib
import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from harness.namespaces import enter_private_namespaces
from harness.scenario import require_precondition, run_main, wait_until

MANIFEST_DIRECTORY = Path("deploy/kubernetes").resolve()
POD_NAMES = ["weir-0", "weir-1", "weir-2"]
API_SERVER = (
    "kube-apiserver --etcd-servers=http://127.0.0.1:2379 --cert-dir=certificates --bind-address=127.0.0.1"
    " --advertise-address=192.0.2.1 --endpoint-reconciler-type=none --token-auth-file=tokens"
    " --service-account-key-file=key --service-account-signing-key-file=key --service-account-issuer=weir"
    " --service-cluster-ip-range=10.0.0.0/24"
)
CONTROLLER_MANAGER = (
    "kube-controller-manager --kubeconfig=kubeconfig --leader-elect=false --secure-port=0"
    " --controllers=statefulset,disruption,serviceaccount"
)


def run_kubectl(*arguments):
    return subprocess.run(["kubectl", *arguments], capture_output=True, text=True)


def get_pod_ids():
    pods = json.loads(run_kubectl("get", "pods", "-o", "json").stdout)["items"]
    return {pod["metadata"]["name"]: pod["metadata"]["uid"] for pod in pods}


def set_readiness(name, is_ready):
    status = {"status": {"phase": "Running", "conditions": [{"type": "Ready", "status": str(is_ready)}]}}
    run_kubectl("patch", "pod", name, "--subresource=status", "--type=merge", "-p", json.dumps(status))


def start_process(stack, command):
    process = stack.enter_context(subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
    stack.callback(process.kill)
    return process


def start_control_plane(stack):
    stack.enter_context(contextlib.chdir(stack.enter_context(tempfile.TemporaryDirectory())))
    os.environ["KUBECONFIG"] = str(Path("kubeconfig").resolve())
    subprocess.run(["openssl", "genrsa", "-out", "key", "2048"], check=True, capture_output=True)
    Path("tokens").write_text("test-token,admin,1,system:masters\n")
    run_kubectl("config", "set-cluster", "test", "--server=https://127.0.0.1:6443", "--insecure-skip-tls-verify")
    run_kubectl("config", "set-credentials", "test", "--token=test-token")
    run_kubectl("config", "set-context", "test", "--cluster=test", "--user=test")
    run_kubectl("config", "use-context", "test")
    start_process(stack, ["etcd", "--unsafe-no-fsync"])
    start_process(stack, API_SERVER.split())
    is_ready = wait_until(lambda: run_kubectl("get", "--raw", "/readyz").returncode == 0, 180, 1)
    require_precondition(is_ready, "the API server did not start")
    start_process(stack, CONTROLLER_MANAGER.split())


def run_scenario():
    for program in ("etcd", "kube-apiserver", "kube-controller-manager", "kubectl"):
        require_precondition(shutil.which(program), f"{program} is not installed")
    with contextlib.ExitStack() as stack:
        start_control_plane(stack)
        run_kubectl("apply", "-f", MANIFEST_DIRECTORY / "weir.yaml")
        if "--rolling" in sys.argv:
            run_kubectl("patch", "statefulset", "weir", "-p", '{"spec": {"updateStrategy": {"type": "RollingUpdate"}}}')
        require_precondition(
            wait_until(lambda: sorted(get_pod_ids()) == POD_NAMES, 120, 1), "the pods were not created"
        )
        for name in POD_NAMES:
            set_readiness(name, name != "weir-0")
        old_ids = get_pod_ids()
        time.sleep(5)
        run_kubectl("rollout", "restart", "statefulset/weir")
        update = start_process(stack, [MANIFEST_DIRECTORY / "update-pods"])
        time.sleep(20)
        stopped_names = [name for name in POD_NAMES[1:] if get_pod_ids().get(name) != old_ids[name]]
        if stopped_names:
            return [f"the update stopped {stopped_names} while weir-0 was not ready"]

        def has_update_finished():
            for name in POD_NAMES:
                set_readiness(name, True)
            return update.poll() is not None

        if not wait_until(has_update_finished, 120, 2) or update.returncode != 0:
            return [f"update-pods did not succeed: returncode={update.returncode}"]
        return [f"{name} was not replaced" for name, pod_id in get_pod_ids().items() if pod_id == old_ids[name]]


enter_private_namespaces()
run_main(run_scenario)
