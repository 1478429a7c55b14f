"""Boots Linux under QEMU, to get the real NFS client and server on any host, without root or KVM.

The guest sees the host's /usr, the build and the test's directory at their own paths. guest.sh says what a script can do there.
"""

import os
import shutil
import subprocess
from pathlib import Path

import pytest

from support import ROOT, TESSEL

UNPACKED = Path(os.environ.get("TESSEL_GUEST", ROOT / "build" / "guest"))  # By scripts/install-packages --tests.
MODULES = "virtio_pci 9pnet_virtio 9p virtio_blk crc32c_generic ext4 nfsd nfsv3 nfsv4 veth bridge crc32_generic rdma_rxe".split()
INIT = """#!/busybox sh
for kind in proc:/proc sysfs:/sys devtmpfs:/dev tmpfs:/dev/shm; do
  /busybox mkdir -p ${{kind#*:}}; /busybox mount -t ${{kind%:*}} none ${{kind#*:}}
done
/busybox ln -s /proc/self/fd /dev/fd; /busybox chmod 755 /; /busybox chmod 1777 /tmp /var/tmp
for module in /modules/*; do /busybox insmod $module; done
number=0
for folder in {shares}; do
  /busybox mkdir -p $folder; /busybox mount -t 9p -o trans=virtio,msize=512000,cache=loose share$number $folder
  number=$((number + 1))
done
cd {directory}
PATH=/usr/bin:/usr/sbin:{unpacked}/sbin:{unpacked}/usr/sbin HOME=/root TESSEL={tessel} /bin/bash script.sh
/busybox sync; /busybox poweroff -f
"""


def modules_in_order(folder):
    """Each comes after those that it needs."""
    needs = {module: rest.split() for module, rest in (line.split(":") for line in (folder / "modules.dep").read_text().splitlines())}
    paths = {Path(module).stem.replace("-", "_"): module for module in needs}
    order = {}

    def add(module):
        for other in needs[module]:
            add(other)
        order.setdefault(folder / module)

    for name in MODULES:
        add(paths[name])
    return list(order)


def make_initramfs(directory, release, shares):
    tree = directory / "initramfs"
    for folder in "usr tmp etc run var/tmp root modules".split():
        (tree / folder).mkdir(parents=True)
    for name in "bin", "sbin", "lib", "lib64":
        (tree / name).symlink_to(f"usr/{name}")
    (tree / "var/run").symlink_to("../run")
    shutil.copy(shutil.which("busybox"), tree)
    for number, module in enumerate(modules_in_order(UNPACKED / "lib/modules" / release)):
        shutil.copy(module, tree / "modules" / f"{number:02}.ko")
    settings = [path for name in "passwd group netconfig protocols services rpc ld.so.cache alternatives libibverbs.d".split() if (path := Path("/etc", name)).exists()]
    subprocess.run(["cp", "-a", *settings, tree / "etc"], check=True)
    (tree / "init").write_text(INIT.format(shares=" ".join(map(str, shares)), directory=directory, unpacked=UNPACKED, tessel=TESSEL))
    (tree / "init").chmod(0o755)
    subprocess.run("find . | cpio -o -H newc --quiet > ../initrd", shell=True, cwd=tree, check=True)
    shutil.rmtree(tree)


def boot(directory, script, timeout=1500):
    """Runs a bash script as the guest's root, in `directory`. Returns what the console showed."""
    kernels = sorted(UNPACKED.glob("boot/vmlinuz-*"))
    if not kernels or not shutil.which("qemu-system-x86_64"):
        pytest.skip("there is no guest: run scripts/install-packages --tests")
    shares = [Path("/usr"), TESSEL.parents[1], UNPACKED, directory]
    make_initramfs(directory, kernels[-1].name.removeprefix("vmlinuz-"), shares)
    (directory / "script.sh").write_text(Path(__file__).with_suffix(".sh").read_text() + script)
    subprocess.run("truncate -s 600M disk && /usr/sbin/mkfs.ext4 -q disk", shell=True, cwd=directory, check=True)
    words = "qemu-system-x86_64 -accel tcg -cpu max -smp 2 -m 1800 -nodefaults -nic none -display none -serial stdio -no-reboot".split()
    words += ["-kernel", kernels[-1], "-initrd", "initrd", "-append", "console=ttyS0 quiet panic=-1 mitigations=off"]
    words += ["-drive", "file=disk,format=raw,if=virtio,cache=unsafe"]
    for number, folder in enumerate(shares):
        words += ["-virtfs", f"local,path={folder},mount_tag=share{number},security_model=none,readonly={'off' if folder == directory else 'on'}"]
    try:
        return subprocess.run(words, cwd=directory, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT,
                              text=True, errors="replace", timeout=timeout).stdout
    finally:
        for name in "disk", "initrd":
            (directory / name).unlink()
