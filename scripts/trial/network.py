"""Hosts on one Linux machine: network namespaces on a bridge, which vanish with their processes."""
import os
import subprocess
import sys
import time
from pathlib import Path

MTU = 60_000


def isolate() -> None:
    """Runs this program again in a network of its own, unless it is in one. It needs no root."""
    if "WEIR_TRIAL_NETWORK" not in os.environ:
        os.execvpe("unshare", ["unshare", "--map-root-user", "--net", sys.executable, *sys.argv],
                   os.environ | {"WEIR_TRIAL_NETWORK": "own"})
    _run([], "ip link set lo up", f"ip link add name hub mtu {MTU} type bridge",
         "ip address add 10.9.0.254/24 dev hub", "ip link set hub up")


class Host:
    """Has the address 10.9.0.NUMBER. A link with a rate is capped in each direction."""

    def __init__(self, number: int, mbit: int = 0) -> None:
        self.address = f"10.9.0.{number}"
        self.keeper = subprocess.Popen(["unshare", "--net", "cat"], stdin=subprocess.PIPE)
        space = Path(f"/proc/{self.keeper.pid}/ns/net")
        while space.readlink() == Path("/proc/self/ns/net").readlink():
            time.sleep(0.01)
        self.enter = ["nsenter", f"--net={space}"]
        link = f"host{number}"
        _run([], f"ip link add {link} mtu {MTU} type veth peer name eth0 mtu {MTU} netns {self.keeper.pid}",
             f"ip link set {link} master hub up")
        _run(self.enter, "ip link set lo up", f"ip address add {self.address}/24 dev eth0", "ip link set eth0 up")
        if mbit:
            cap = f"root tbf rate {mbit}mbit burst 256kb latency 200ms"
            _run([], f"tc qdisc add dev {link} {cap}")
            _run(self.enter, f"tc qdisc add dev eth0 {cap}")


def _run(prefix: list[str], *commands: str) -> None:
    for command in commands:
        subprocess.run([*prefix, *command.split()], check=True)
