"""What a user may do to a job that runs: stop it, and resume it rightly or wrongly."""

import os
import signal
from random import Random


def hold(world):
    """Expects the job to stop. Until `resume`, nothing is restarted."""
    world.census.miss(*world.machines)
    for host in [world.client, *world.machines]:
        host.held_down += 1
    for command in world.commands:
        if command.running.process.poll() is None:
            command.may_end_with.add(75)


def stop(world, random):
    """Returns whether the job was stopped. Call `resume` either way."""
    way, command = random.choice(["stop", "SIGINT", "SIGUSR1"]), world.command
    world.note("fault", f"stop {way}")
    hold(world)
    if way == "stop":
        world.ask("stop", "job")
    elif command.running.process.poll() is None:
        command.running.process.send_signal(signal.Signals[way])
    if not world.wait(lambda: command.running.process.poll() is not None, 90 * world.setup.slowness):
        world.find("stopping", f"the command still runs after {way}")
        return False
    return command.running.process.returncode == 75


def resume(world):
    world.census.miss(*world.machines)()
    for host in [world.client, *world.machines]:
        host.held_down -= 1


def _expect_refusal(world, words, *options, processes=None, prints=False):
    attempt = world.run(*options, processes=processes)
    world.wait(lambda: attempt.process.poll() is not None, 60)
    if attempt.process.poll() != 75 or words not in attempt.stderr or (attempt.stdout and not prints):
        world.find("refusal", f"expected 75 and `{words}`, got {attempt.process.poll()}: {attempt.stderr[-300:]}")
    attempt.process.kill()


def _change_an_input(world):
    """One bit, in place, and with the old time."""
    path = world.directory / "out" / "fixed.npy"
    content, status = path.read_bytes(), path.stat()
    changed = content[:-8] + bytes([content[-8] ^ 1]) + content[-7:]
    world.ignored_files.add(path.name)
    path.write_bytes(changed)
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))
    for machine in world.machines:  # It is they who read it.
        machine.held_down -= 1
    _expect_refusal(world, "fixed", prints=True)
    for machine in world.machines:
        machine.held_down += 1
    path.write_bytes(content)


def stop_and_resume(world, random):
    """Between the two, a smaller layout and a changed parameter must be refused."""
    setup, resize = world.setup, random.random() < 0.4
    processes = random.randint(setup.machines, min(setup.tiles, 2 * setup.processes))
    if stop(world, random):
        _expect_refusal(world, "--allow-resize", processes=world.processes - 1)
        parameter = "scale" if setup.program.startswith("main") else "salt"
        _expect_refusal(world, parameter, "--set", f"{parameter}=2")
        if setup.program == "replacing" and world.saved():
            _change_an_input(world)
        if resize:
            world.processes, world.extra_options = processes, ["--allow-resize"]
    resume(world)
    if world.extra_options == ["--allow-resize"]:
        _take_the_leave_back(world)


def _take_the_leave_back(world):
    """With --allow-resize the job would shrink, and promise 4 could not be checked from here on."""
    starts = len(world.events("started"))
    world.wait(lambda: len(world.events("started")) > starts or world.finished(), 90 * world.setup.slowness)
    stop(world, Random(0))
    world.extra_options = []
    resume(world)
