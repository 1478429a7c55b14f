"""What the network alone allows: machines on a grid of three dimensions swap bytes with their neighbours over plain TCP, in step."""

import selectors
import socket
import statistics
import time


def neighbours(index: int, machines: int) -> list[int]:
    """On a grid that is nearly a cube, and whose last plane may not be full."""
    side = round(machines ** (1 / 3))
    places = [(other // side // side, other // side % side, other % side) for other in range(machines)]
    return [other for other, place in enumerate(places) if sum(abs(a - b) for a, b in zip(place, places[index])) == 1]


def swap(lines: list[socket.socket], face: memoryview) -> None:
    left = {line: [len(face), len(face)] for line in lines}  # To send, and to receive.
    with selectors.DefaultSelector() as selector:
        for line in lines:
            selector.register(line, selectors.EVENT_READ | selectors.EVENT_WRITE, line)
        while selector.get_map():
            for key, events in selector.select():
                line = key.data
                if events & selectors.EVENT_WRITE:
                    left[line][0] -= line.send(face[: left[line][0]])
                if events & selectors.EVENT_READ:
                    if not (count := line.recv_into(face, left[line][1])):
                        raise ConnectionError("a neighbour has hung up")
                    left[line][1] -= count
                if wanted := selectors.EVENT_WRITE * bool(left[line][0]) | selectors.EVENT_READ * bool(left[line][1]):
                    selector.modify(line, wanted, line)
                else:
                    selector.unregister(line)


def partner(index: int, machines: int) -> list[int]:
    """In pairs, as for the copies of a save. The last of an odd number has none."""
    return [index ^ 1] if index ^ 1 < machines else []


def median_swap_s(listener: socket.socket, addresses: list[tuple[str, int]], others: list[int], index: int, face_bytes: int, repeats: int) -> float:
    lines = [socket.create_connection(addresses[other]) for other in others if other < index]
    lines += [listener.accept()[0] for other in others if other > index]
    for line in lines:
        line.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        line.setblocking(False)
    face, times = memoryview(bytearray(face_bytes)), [time.monotonic()]
    for _ in range(repeats):
        swap(lines, face)
        times.append(time.monotonic())
    for line in lines:
        line.close()
    # Over ten swaps, since a machine may run a few ahead of the slowest.
    return statistics.median(after - before for before, after in zip(times, times[10:])) / 10
