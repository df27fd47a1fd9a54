"""Runs the containers of the Compose file and the Helm chart as processes, without an engine."""

import json
import os
import re
import shutil
import signal
import ssl
import subprocess
import urllib.request

import pytest
import redis
import yaml
from harness import PAIRKV, REPOSITORY, Secrets, run_in_background, run_pairkv, wait_until

CHART = REPOSITORY / "packaging/helm/pairkv"
CHART_VALUES = "image=pairkv,secretName=secret,etcd={etcd:2379},gateways.count=1"


def run_tool(name, *arguments, check=True):
    if shutil.which(name) is None:
        pytest.skip(f"{name} is not installed")
    return subprocess.run([name, *map(str, arguments)], capture_output=True, text=True, check=check)


class Containers:
    """Gives each host name a loopback address, and each container a directory."""

    def __init__(self, names, directory, base_port, exit_stack):
        subnet = f"127.77.{base_port // 100 % 256}"
        self.addresses = {name: f"{subnet}.{index + 1}" for index, name in enumerate(names)}
        self.directory = directory
        self.exit_stack = exit_stack

    def translate_text(self, name, text):
        text = re.sub(
            r"([a-z][\w-]*)(?:\.[\w.-]+\.svc)?(?=:\d{4})",
            lambda host: self.addresses[host[1]],
            text,
        )
        text = text.replace("0.0.0.0", self.addresses[name])
        text = text.replace("/etc/pairkv", str(self.directory / name / "secrets"))
        return text.replace("/var/lib/pairkv", str(self.directory / name))

    def start_process(self, name, command, environment):
        (self.directory / name).mkdir(exist_ok=True)
        environment = {key: self.translate_text(name, text) for key, text in environment.items()}
        process = self.exit_stack.enter_context(
            run_in_background(
                *(self.translate_text(name, argument) for argument in command),
                env={**environment, "PATH": f"{PAIRKV.parent}:{os.environ['PATH']}"},
                stderr=self.exit_stack.enter_context((self.directory / f"{name}.log").open("a")),
                start_new_session=True,
            )
        )
        self.exit_stack.callback(subprocess.run, ["kill", "-KILL", "--", f"-{process.pid}"])
        return process


def write_and_read(client, value):
    try:
        client.execute_command("TXN.RUN", f"token-{value}", "MSET", "gold", value, "item", value)
    except redis.RedisError:
        return False
    return client.mget("gold", "item") == [value.encode()] * 2


def test_compose_file_serves_and_keeps_its_data(tmp_path, base_port, exit_stack):
    compose_file = REPOSITORY / "packaging/container/compose.yaml"
    output = run_tool("docker-compose", "-f", compose_file, "config", "--format=json").stdout
    services = json.loads(output)["services"]
    assert [port["host_ip"] for port in services["gateway"]["ports"]] == ["127.0.0.1"]
    containers = Containers(services, tmp_path, base_port, exit_stack)
    client = redis.Redis(containers.addresses["gateway"], socket_timeout=5)

    def start_services():
        return {
            name: containers.start_process(
                name,
                [*(service.get("entrypoint") or ["pairkv"]), *service["command"]],
                service.get("environment", {}),
            )
            for name, service in services.items()
        }

    processes = start_services()
    wait_until(lambda: write_and_read(client, "first"))
    for name in ("gateway", "controller", "node0", "node1", "node2", "etcd"):
        processes[name].terminate()
        assert processes[name].wait(80) in (0, -signal.SIGTERM)
    start_services()

    def read_value():
        try:
            return client.get("gold")
        except redis.RedisError:
            return None

    assert wait_until(read_value) == b"first"


def render_pods():
    output = run_tool(
        "helm", "template", "game", CHART, "--kube-version=1.35.0", "--set", CHART_VALUES
    ).stdout
    return {
        f"{resource['metadata']['name']}-{index}": resource["spec"]["template"]["spec"]
        for resource in yaml.safe_load_all(output)
        if resource and "template" in resource["spec"]
        for index in range(resource["spec"]["replicas"])
    }


def resolve_environment(name, container):
    index = int(name.rsplit("-", 1)[1])
    fields = {
        "metadata.name": name,
        "metadata.labels['apps.kubernetes.io/pod-index']": str(index),
        "metadata.labels['topology.kubernetes.io/zone']": f"zone-{index % 3}",
        "spec.nodeName": f"machine-{index}",
    }
    return {
        variable["name"]: variable["value"].replace("$(POD_NAME)", name)
        if "value" in variable
        else fields[variable["valueFrom"]["fieldRef"]["fieldPath"]]
        for variable in container["env"]
    }


class Release:
    def __init__(self, directory, base_port, exit_stack):
        self.pods = render_pods()
        self.containers = Containers(["etcd", *self.pods], directory, base_port, exit_stack)
        self.secrets = Secrets(directory / "secret")
        names = ",".join(f"IP:{address}" for address in self.containers.addresses.values())
        self.secrets.create_certificate(
            "tls",
            *("-CA", "ca.pem", "-CAkey", "ca.key", "-addext", "basicConstraints=CA:FALSE"),
            *("-addext", f"subjectAltName={names}"),
        )
        secret = self.secrets.directory
        (secret / "metrics.password").write_text("metrics-secret")
        for name in ("ca", "tls"):
            shutil.copy(secret / f"{name}.pem", secret / f"{name}.crt")
        for name, pod in self.pods.items():
            (directory / name / "secrets").mkdir(parents=True)
            for item in pod["volumes"][0]["secret"]["items"]:
                shutil.copy(secret / item["key"], directory / name / "secrets" / item["path"])
        etcd_flags = [
            *(f"--cert-file={secret}/tls.crt", f"--key-file={secret}/tls.key"),
            *("--data-dir=/var/lib/pairkv/data", "--listen-peer-urls=http://0.0.0.0:2380"),
            *(
                "--listen-client-urls=https://0.0.0.0:2379",
                "--advertise-client-urls=https://etcd:2379",
            ),
        ]
        self.containers.start_process("etcd", ["etcd", *etcd_flags], {})
        self.processes = {}

    def run_command(self, name, command):
        environment = resolve_environment(name, self.pods[name]["containers"][0])
        return self.containers.start_process(name, command, environment)

    def run_hook(self, name, hook):
        command = self.pods[name]["containers"][0]["lifecycle"][hook]["exec"]["command"]
        exit_code = self.run_command(name, command).wait(120)
        assert exit_code == 0, (self.containers.directory / f"{name}.log").read_text()

    def start_pod(self, name):
        arguments = self.pods[name]["containers"][0]["args"]
        self.processes[name] = self.run_command(name, ["pairkv", *arguments])

    def passes_probe(self, name, probe="readinessProbe"):
        container = self.pods[name]["containers"][0]
        request = container[probe]["httpGet"]
        port = {port["name"]: port["containerPort"] for port in container["ports"]}[request["port"]]
        url = f"{request['scheme']}://{self.containers.addresses[name]}:{port}{request['path']}"
        context = ssl.create_default_context(cafile=self.secrets.ca_file)
        opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
        )
        try:
            return opener.open(url, timeout=5).status == 200
        except OSError:
            return False

    def get_nodes(self):
        seed = f"--seeds={self.containers.addresses['game-node-0']}:7412"
        password = f"--password-file={self.secrets.get_password_file('admin')}"
        output = run_pairkv(
            "status", "--json", seed, password, "--tls-ca-file", self.secrets.ca_file, check=False
        )
        return json.loads(output.stdout)["nodes"]


def test_chart_passes_the_linter_and_names_missing_values():
    run_tool("helm", "lint", "--strict", CHART, "--kube-version=1.35.0", "--set", CHART_VALUES)
    for value, message in (("etcd=null", "etcd must list"), ("nodes.count=2", "at least 3")):
        flags = ["--kube-version=1.35.0", "--set", f"{CHART_VALUES},{value}"]
        assert message in run_tool("helm", "template", CHART, *flags, check=False).stderr
    for pod in render_pods().values():
        assert "cpu" not in pod["containers"][0]["resources"]["limits"]


def test_chart_serves_through_a_restart_and_guards_disruptions(tmp_path, base_port, exit_stack):
    release = Release(tmp_path, base_port, exit_stack)
    for name in release.pods:
        release.start_pod(name)
    for probe in ("startupProbe", "livenessProbe", "readinessProbe"):
        wait_until(
            lambda probe=probe: all(release.passes_probe(name, probe) for name in release.pods)
        )
    assert {node["zone"] for node in release.get_nodes()} == {"zone-0", "zone-1", "zone-2"}
    client = redis.Redis(
        release.containers.addresses["game-gateway-0"],
        password=Secrets.application_password,
        ssl=True,
        ssl_ca_certs=release.secrets.ca_file,
    )
    wait_until(lambda: write_and_read(client, "first"))

    release.run_hook("game-node-5", "preStop")
    assert release.get_nodes()[5]["primary_buckets"] == 0
    release.processes["game-node-5"].terminate()
    assert release.processes["game-node-5"].wait(80) == 0
    release.start_pod("game-node-5")
    wait_until(lambda: release.passes_probe("game-node-5"))
    wait_until(lambda: release.get_nodes()[5].get("primary_buckets"))
    wait_until(lambda: write_and_read(client, "second"))

    # Some bucket has both copies on these nodes, so no further node may be evicted.
    for index in (1, 2):
        release.processes[f"game-node-{index}"].send_signal(signal.SIGKILL)
    wait_until(lambda: not release.passes_probe("game-node-0"))
    assert release.passes_probe("game-node-0", "livenessProbe")
