"""guess.py PORT PHRASE: calls an agent without the secret, and tests a guess on its answer."""

import hashlib
import os
import socket
import struct
import sys


def call(version):
    agent = socket.create_connection(("127.0.0.1", int(sys.argv[1])), 30)
    opening = b"ORRY" + version + os.urandom(15) + bytes(1)
    agent.sendall(opening)
    return agent, opening, agent.makefile("rb").read(40)


def address(end):
    return bytes(10) + b"\xff\xff" + socket.inet_aton(end[0]) + struct.pack("<H", end[1])


agent, opening, answer = call(call(bytes(4))[2][4:8])
assert len(answer) == 40
binding = bytes(8) + address(agent.getpeername()) + address(agent.getsockname()) + bytes(4)
purpose = b"handshake: acceptor"
text = bytes([len(purpose)]) + purpose + opening + answer[:24] + binding
key = hashlib.blake2b(sys.argv[2].encode(), digest_size=32).digest()
print(hashlib.blake2b(text, key=key, digest_size=16).digest() == answer[24:])
