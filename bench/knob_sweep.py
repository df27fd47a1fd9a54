#!/usr/bin/env python3
"""An experiment: runs each variant of common/knobs.h on one cluster of the reference run."""
import json, os, pathlib, random, struct, subprocess, sys, time
sys.path.insert(0, "../shared/bench")
import reference
reference.enter_network_namespace()
NAMES = dict(n=24, d=2000, split=1, lazy=2000, one=1, tw=0, load=16, pin=0, div=5)
os.environ["PAIRKV_KNOBS"] = "/dev/shm/knobs"
pathlib.Path("/dev/shm/knobs").touch()
def set_knobs(values):
    with open("/dev/shm/knobs", "r+b") as file: file.write(struct.pack("16i", *[int(values.get(k, v)) for k, v in NAMES.items()], *[0] * (16 - len(NAMES))))
def read_cpu(pids):
    rows = [open(f"/proc/{pid}/stat").read().rsplit(")", 1)[1].split() for pid in pids]
    return [sum(int(row[column]) for row in rows) * 1e4 for column in (11, 12)]
def read_udp():
    row = [line.split() for line in open("/proc/net/snmp") if line.startswith("Udp:")][1]
    return [int(row[4])]
def read_counters():
    nodes = json.loads(subprocess.run([pairkv, "status", "--dir", directory, "--json"], capture_output=True).stdout)["nodes"]
    return [sum(node["counters"].get(name, 0) for node in nodes) for name in ("datagram_runs_sent", "event_loop_iterations")]
pairkv = sys.argv[1]
set_knobs({})
with reference.start_cluster(pairkv, []) as directory:
    reference.run_bench(pairkv, directory, "--phase", "load", "--threads", 16)
    pids = [node["pid"] for node in json.loads(pathlib.Path(directory, "cluster.json").read_text())["nodes"]]
    for variant in sys.argv[2:]:
        values = dict(item.split("=") for item in variant.split(","))
        set_knobs(values)
        rate = int(values["r"]) * 1000
        before = read_counters()
        bench = subprocess.Popen(["taskset", "-c", reference.LOAD_CORES, pairkv, "bench", "--dir", directory, "--json", "--quiet", *reference.WORKLOAD, *reference.CLIENTS, "--phase", "run", "--rate", str(rate), "--duration", "2.5", "--warm-up", "1.5", "--seed", str(random.randrange(1 << 30))],
                                 stdout=subprocess.PIPE, env={**os.environ, "MIMALLOC_LARGE_OS_PAGES": values.get("huge", "0")})
        time.sleep(2.3)
        sample = lambda: [time.time(), *read_cpu(pids), *read_cpu([bench.pid]), *read_udp()]
        first = sample(); time.sleep(1.6); last = sample()
        run = json.loads(bench.communicate()[0])["run"]
        after = read_counters()
        cost = [(b - a) / (last[0] - first[0]) / run["goodput"] for a, b in zip(first, last)]
        latency = run["latency"]
        print(f"{variant} g{run['goodput'] / 1e3:.0f} rd {latency['reads']['p50_ms']:.1f} tr {latency['trades']['p50_ms']:.1f}/{latency['trades']['p99_ms']:.1f} ord {latency['ordinary_trades']['p99_ms']:.1f} lag {run['generator_lag']['p99_ms']:.1f} "
              f"N {cost[1]:.1f}+{cost[2]:.1f} L {cost[3]:.1f}+{cost[4]:.1f} udp {cost[5]:.2f} runs {(after[0] - before[0]) / rate / 4:.2f} it {32e6 / (after[1] - before[1]):.0f}", flush=True)
