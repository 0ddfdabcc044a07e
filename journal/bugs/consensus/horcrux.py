#!/usr/bin/env python3
"""Restart each of three Horcrux cosigners in turn under a lone validator. See horcrux.md.

Usage: horcrux.py MEGABLOCK HORCRUX tcp|unix RESTARTS
"""
import base64
import hashlib
import json
import re
import socket
import subprocess
import sys
import tempfile
import time
from pathlib import Path


def free_address() -> str:
    with socket.socket() as s:
        s.bind(("127.0.0.1", 0))
        return f"127.0.0.1:{s.getsockname()[1]}"


def run(*command: object) -> str:
    return subprocess.run([str(word) for word in command], capture_output=True, text=True, check=False).stdout


def trial(top: Path, processes: list[subprocess.Popen[bytes]]) -> str:
    megablock, horcrux, scheme, restarts = sys.argv[1:]

    def start(name: str, *command: object) -> subprocess.Popen[bytes]:
        with (top / f"{name}.log").open("ab") as log:
            processes.append(subprocess.Popen([str(word) for word in command], stdout=log, stderr=log))
        return processes[-1]

    run(megablock, "testnet", "--validators", 1, "--out", top / "net", "--base-port", 20000 + int(free_address()[-3:]) * 10)
    home = next(top.glob("net/*/config.toml")).parent
    listen = f"tcp://{free_address()}" if scheme == "tcp" else f"unix://{top}/s"
    head, tail = (home / "config.toml").read_text().split("[signer]")
    (home / "config.toml").write_text(head + "[signer]" + tail.replace("listen = ''", f"listen = '{listen}'", 1))
    seed = bytes.fromhex((home / "keys/consensus.key").read_text().split()[-1])
    public = bytes.fromhex(json.loads((home / "genesis.json").read_text())["validators"][0]["consensus_key"])
    (home / "keys/consensus.key").unlink()
    (top / "key.json").write_text(json.dumps({
        "address": hashlib.sha256(public).hexdigest()[:40].upper(),
        "pub_key": {"type": "tendermint/PubKeyEd25519", "value": base64.b64encode(public).decode()},
        "priv_key": {"type": "tendermint/PrivKeyEd25519", "value": base64.b64encode(seed + public).decode()},
    }))
    start("node", megablock, "start", "--home", home)
    time.sleep(3)
    chain = re.findall(r"chain_id=(\w+)", (top / "node.log").read_text())[0]
    run(horcrux, "create-ecies-shards", "--shards", 3, "--out", top, "--home", top)
    run(horcrux, "create-ed25519-shards", "--chain-id", chain, "--key-file", top / "key.json", "--threshold", 2, "--shards", 3, "--out", top, "--home", top)
    peers = [f"--cosigner=tcp://{free_address()}" for _ in range(3)]
    homes = [top / f"cosigner_{i + 1}" for i in range(3)]
    for h in homes:
        run(horcrux, "config", "init", "--home", h, "--node", listen, "--threshold", 2, *peers)
    cosigners = [start(h.name, horcrux, "start", "--home", h) for h in homes]

    def advances() -> bool:
        heights = set()
        for _ in range(60):
            heights.update(re.findall(r'"height": *"?(\d+)', run(megablock, "status", "--home", home, "--json"))[:1])
            if len(heights) > 2:
                return True
            time.sleep(0.5)
        return False

    for done in range(int(restarts) + 1):
        if not advances():
            return f"stalled after {done} restarts: " + "\n".join((top / "node.log").read_text().splitlines()[-2:])
        cosigners[done % 3].terminate()
        cosigners[done % 3].wait()
        time.sleep(2)
        cosigners[done % 3] = start(homes[done % 3].name, horcrux, "start", "--home", homes[done % 3])
    return f"went on through {restarts} restarts, and {(top / 'node.log').read_text().count('cannot sign')} failed attempts"


with tempfile.TemporaryDirectory() as directory:
    started: list[subprocess.Popen[bytes]] = []
    try:
        print(trial(Path(directory), started))
    finally:
        for process in started:
            process.kill()
            process.wait()
