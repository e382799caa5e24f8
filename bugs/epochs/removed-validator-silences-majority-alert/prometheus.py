"""A real Prometheus with the rules in deploy/. ./setup fetches the program."""
import json, os, subprocess, urllib.request

PROGRAM = os.path.join(os.environ.get("XDG_CACHE_HOME") or os.path.expanduser("~/.cache"), "kestrel-repro/prometheus/usr/bin/prometheus")


def scrape(n, validators):
    with open("targets.new", "w") as f: json.dump([{"targets": [f"{n.ip(i)}:7400" for i in validators]}], f)
    os.rename("targets.new", "targets.json")


def start(n, validators):
    scrape(n, validators)
    with open("prometheus.yml", "w") as f:
        json.dump({"global": {"scrape_interval": "2s", "evaluation_interval": "2s"}, "rule_files": [os.environ["REPO"] + "/deploy/alerts.yml"],
                   "scrape_configs": [{"job_name": "kestrel-validator", "file_sd_configs": [{"files": ["targets.json"]}]}]}, f)
    n.extra.append(subprocess.Popen([PROGRAM, "--config.file=prometheus.yml", "--web.listen-address=127.0.0.1:9090"], stderr=open("prometheus.log", "w")))


def firing():
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open("http://127.0.0.1:9090/api/v1/alerts") as answer:
        return {a["labels"]["alertname"] for a in json.load(answer)["data"]["alerts"] if a["state"] == "firing"}
