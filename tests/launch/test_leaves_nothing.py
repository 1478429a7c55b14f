"""The guard that scripts/test runs the suite under."""

import subprocess
import sys
from pathlib import Path

from support import ROOT


def guarded(script):
    main = f"import leaves_nothing, sys; sys.exit(leaves_nothing.main(['sh', '-c', {script!r}], grace=0))"
    return subprocess.run([sys.executable, "-B", "-c", main], cwd=ROOT / "tests" / "support", capture_output=True, text=True)


def test_a_detached_process_fails_the_run_and_is_ended():
    result = guarded("setsid env -i sleep 1000 >/dev/null 2>&1 & echo $!")
    assert result.returncode == 1 and f"left behind: {int(result.stdout)}" in result.stderr
    assert not Path(f"/proc/{int(result.stdout)}").exists()


def test_the_status_of_a_tidy_command_is_kept():
    assert [guarded(f"exit {status}").returncode for status in (0, 3)] == [0, 3]


def test_the_fixtures_work_outside_the_main_thread(tessel):
    """xdist may run a whole session in another thread."""
    words = ["-p", "no:cacheprovider", "--basetemp", "inner", f"{ROOT}/tests/launch/test_command_line.py", "-k", "without_a_command"]
    script = f"import concurrent.futures as f, pytest; exit(f.ThreadPoolExecutor().submit(pytest.main, {words}).result())"
    tessel.start_other(sys.executable, "-c", script).wait()
