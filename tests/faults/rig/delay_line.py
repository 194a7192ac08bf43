"""Delays and loses packets, for kernels without netem. Usage: DEVICE DELAY_S LOSS

It makes a TUN device, and writes what is routed to it back, between one and two delays later and
in order. It prints a line once the device exists.
"""

import fcntl
import os
import random
import select
import struct
import sys
import time
from collections import deque

_TUNSETIFF, _IFF_TUN, _IFF_NO_PI = 0x400454CA, 0x0001, 0x1000


def relay(device, delay_s, loss):
    held = deque()  # The links' caps bound it.
    while True:
        wait = max(0, held[0][0] - time.monotonic()) if held else None
        if select.select([device], [], [], wait)[0]:
            packet = os.read(device, 1 << 16)
            if random.random() >= loss:
                held.append((time.monotonic() + random.uniform(1, 2) * delay_s, packet))
        while held and held[0][0] <= time.monotonic():
            os.write(device, held.popleft()[1])


def main():
    name, delay_s, loss = sys.argv[1:]
    device = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(device, _TUNSETIFF, struct.pack("16sH", name.encode(), _IFF_TUN | _IFF_NO_PI))
    print("ready", flush=True)
    relay(device, float(delay_s), float(loss))


if __name__ == "__main__":
    main()
