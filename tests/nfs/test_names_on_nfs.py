"""Runs that follow or meet one another on machines whose NFS clients cache names, as they do by default."""

import os

import h5py
import numpy as np
import pytest
from guest import boot

ADDITIONS = int(os.environ.get("TESSEL_ADDITIONS", "10"))  # By each of four machines.

PROGRAMS = {
    "set": 'param value = 1, path = "model.npy"\nwrite value to path',
    "get": 'input speed: [0..1] f64\ninput v: [0..1] f64 from "survey.h5:v"\nprint speed[0], v[0], exists("day/BFO.npy")',
    "add": f'param machine = 0\nfor k in 0..{ADDITIONS} {{ write k to "all.h5:m{{machine}}k{{k}}" }}',
    "die": 'extern fn pause() -> i32 from "libc.so.6"\nparam steps = 0\nvar u: [0..200000] f64\n'
           'for k in 0..steps { write u to "all.h5:u{k}" }\nprint "written"\nif steps > 0 { print pause() }',
}

# As `setfacl -m u:1001:r` does to a file of mode 600.
SHARE = """import os, struct, sys
entries = [(1, 6, -1), (2, 4, 1001), (4, 0, -1), (16, 4, -1), (32, 0, -1)]
os.setxattr(sys.argv[1], "system.posix_acl_access", struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *one) for one in entries))
"""

SCRIPT = """
run() { on $1 "$TESSEL" run $2.tsl -q --interpret "${@:3}" 2>> said || echo "$*" >> failures; }
touch failures

run 1 set --output /shared/project/out
on 0 mv /shared/project/out /shared/project/first
run 1 set --output /shared/project/out --set value=2

on 1 mkdir -m 700 /shared/project/job
on 0 mv /shared/project/job /shared/project/old
on 1 "$TESSEL" node --join /shared/project/job --scratch /disk/scratch 2> joined

on 0 mkdir -p /shared/in/day; on 0 cp speed.csv survey.h5 /shared/in
run 1 get --input /shared/in > got
on 0 cp speed.npy /shared/in; on 0 cp speed.npy /shared/in/day/BFO.npy
run 0 set --output /shared/in --set value=2 --set path=survey.h5:v
run 1 get --input /shared/in >> got

install -D -m 600 -g 100 speed.npy /disk/export/acl/model.npy; python3 -S share.py /disk/export/acl/model.npy
run 0 set --output /shared/acl
for who in 1001:1001 1002:100; do
  setpriv --reuid ${who%:*} --regid ${who#*:} --clear-groups cat /disk/export/acl/model.npy &> /dev/null && echo $who
done > readers

runs=(); for n in 0 1 2 3; do run $n add --output /shared/array --set machine=$n & runs+=($!); done; wait "${runs[@]}"

on 0 env DOOMED=1 "$TESSEL" run die.tsl -q -n 1 --output /shared/killed --set steps=3 > /disk/printed & command=$!
await grep -qs written /disk/printed
run 1 set --output /shared/killed; ls /disk/export/killed > while_alive
doomed=$(grep -ls DOOMED=1 /proc/[0-9]*/environ | cut -d/ -f3); kill -STOP $doomed; kill -KILL $doomed
for pid in $doomed; do while grep -qs '^State:.[^Z]' /proc/$pid/status; do sleep 0.2; done; done
for attempt in $(seq 3); do run 1 set --output /shared/killed; done; ls /disk/export/killed > once_dead
cp -r /disk/export/project /disk/export/array/all.h5 .
"""


@pytest.mark.parametrize("mount", ["vers=3,nolock", "vers=4.2"])
def test_each_run_finds_the_files_as_other_machines_left_them(tessel, tmp_path, mount):
    for name, text in PROGRAMS.items():
        tessel.write(text, f"{name}.tsl")
    tessel("run", "die.tsl", "-n", 1, env={"TESSEL_CACHE": str(tmp_path / "cache")})
    tessel.write(SHARE, "share.py")
    tessel.write("1\n", "speed.csv")
    np.save(tmp_path / "speed.npy", [2.0])
    with h5py.File(tmp_path / "survey.h5", "w") as file:
        file["v"], file["stations"] = [1.0], range(3)
    console = boot(tmp_path, f"add_machines 3; mount_all {mount}\n{SCRIPT}")
    assert (tmp_path / "all.h5").exists(), console
    told = {name: (tmp_path / name).read_text() for name in ("failures", "said", "joined", "got", "readers", "while_alive", "once_dead")}

    assert not told["failures"], told["said"]
    assert {path.parent.name: np.load(path)[0] for path in tmp_path.glob("project/*/model.npy")} == {"first": 1, "out": 2}
    assert "there is no /shared/project/job:" in told["joined"]
    assert told["got"] == "1 1 false\n2 2 true\n"
    assert told["readers"] == "1001:1001\n"
    with h5py.File(tmp_path / "all.h5") as file:
        assert {name: file[name][0] for name in file} == {f"m{machine}k{k}": k for machine in range(4) for k in range(ADDITIONS)}
    assert "unpublished" not in told["while_alive"]
    assert ("unpublished" in told["once_dead"]) == ("nolock" not in mount)
