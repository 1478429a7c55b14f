"""A job that uses a site's etcd in place of its own."""

import os
import signal

from daemons import answers, free_ports, program

from support import wait_until


def test_a_sites_own_etcd_elects_the_next_coordinator(tessel, persistent, tmp_path):
    subject = "-subj /CN=site -addext subjectAltName=IP:127.0.0.1"
    make = f"req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout site.key -out site.pem {subject}"
    tessel.start_other(program("openssl"), *make.split()).wait()
    client, peer = free_ports(2)
    url = f"https://127.0.0.1:{client}"
    listen = f"--listen-client-urls {url} --advertise-client-urls {url} --listen-peer-urls http://127.0.0.1:{peer}"
    secure = "--client-cert-auth --trusted-ca-file site.pem --cert-file site.pem --key-file site.key"
    tessel.start_other(program("etcd"), *listen.split(), *secure.split())
    wait_until(lambda: answers(client), "etcd")
    tessel.environment |= {"ETCDCTL_CACERT": "site.pem", "ETCDCTL_CERT": "site.pem", "ETCDCTL_KEY": "site.key"}

    run = persistent.start("-n", 6, "--simulate-machines", 3, "--spares", 1, "--etcd", url)
    assert list(tessel.processes().values()).count("etcd") == 1
    coordinator = next(machine for machine in tessel.status("job")["machines"] if machine["coordinator"])
    os.killpg(coordinator["pid"], signal.SIGKILL)
    persistent.check(run.wait())
    assert b"tessel/" in b"".join(path.read_bytes()[: 1 << 20] for path in tmp_path.glob("default.etcd/member/wal/*.wal"))
