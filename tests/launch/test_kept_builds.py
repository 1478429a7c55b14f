"""Where a job's build is kept."""

from held import SIMULATED


def test_a_umask_that_lets_the_group_write_does_not_prevent_it(tessel):
    (tessel.directory / "home").mkdir(0o700)
    settings = {"HOME": f"{tessel.directory}/home", "TESSEL_BUILDS": "", "XDG_DATA_HOME": ""}
    tessel("run", tessel.write("print 1"), *SIMULATED, "--job", "job", env=settings, prefix=["sh", "-c", 'umask 002; exec "$@"', "-"])
    assert list(tessel.directory.glob("home/.local/share/tessel/builds/*/bin/tessel"))
