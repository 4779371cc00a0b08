"""SeaweedFS, listening only on loopback, or on an address in a test's own network namespace."""

import json
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from outages import free_address
from waiting import eventually

FETCH = Path(__file__).parents[1] / "scripts/fetch-seaweedfs"
ACCESS_KEY, SECRET_KEY = "access", "secret"


def is_put(url: str) -> bool:
    signed = ["--aws-sigv4", "aws:amz:us-east-1:s3", "--user", f"{ACCESS_KEY}:{SECRET_KEY}"]
    signed += ["--header", "x-amz-content-sha256: UNSIGNED-PAYLOAD"]
    command = ["curl", "--silent", "--fail", "--noproxy", "*", *signed, "--request", "PUT", url]
    body = ["--data-binary", "yes"] if url.endswith("/ready") else []
    return subprocess.run(command + body, capture_output=True).returncode == 0


@contextmanager
def s3_server(scratch: Path, bucket: str, ip: str = "127.0.0.1") -> Iterator[dict[str, str]]:
    """Gives the variables by which a host reaches it."""
    (folder := scratch / "seaweedfs").mkdir()
    subprocess.run([FETCH, folder / "weed"], check=True)
    identity = {"name": "tests", "actions": ["Admin", "Read", "Write", "List"]}
    keys = [{"accessKey": ACCESS_KEY, "secretKey": SECRET_KEY}]
    (folder / "s3.json").write_text(json.dumps({"identities": [{**identity, "credentials": keys}]}))
    command = ["./weed", "server", "-s3", "-s3.config=s3.json", "-dir=.", f"-ip={ip}"]
    command += [f"-ip.bind={ip}", "-master.telemetry=false", "-s3.port.iceberg=0"]
    command += ["-master.peers=none", "-master.volumeSizeLimitMB=256", "-volume.max=16"]
    command += [
        "-volume.minFreeSpace=0",
        "-filer.localSocket=filer.sock",
        "-s3.localSocket=s3.sock",
    ]
    for part in "master", "volume", "filer", "s3":
        address = free_address()
        port = int(address.rpartition(":")[2])
        command += [f"-{part}.port={port}", f"-{part}.port.grpc={port + 1}"]
    url = f"http://{ip}:{port}"

    def serves() -> bool:
        is_put(f"{url}/{bucket}")
        return is_put(f"{url}/{bucket}/ready")

    with (
        open(folder / "log", "w") as log,
        subprocess.Popen(
            command, cwd=folder, env={"HOME": str(folder)}, stdout=log, stderr=log
        ) as server,
    ):
        try:
            eventually(serves, "SeaweedFS serves")
            yield {
                "AWS_ENDPOINT_URL_S3": url,
                "AWS_ACCESS_KEY_ID": ACCESS_KEY,
                "AWS_SECRET_ACCESS_KEY": SECRET_KEY,
            }
        finally:
            server.kill()
