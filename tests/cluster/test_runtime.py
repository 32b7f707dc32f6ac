import subprocess
import sys

BUSY_SERVER = """
import asyncio, os, signal, sys, threading
from draftmark.cluster.runtime import run_server

def recurse(depth):
    return depth and recurse(depth - 1)

def start_threads():
    while True:
        thread = threading.Thread(target=recurse, args=(500,))
        thread.start()
        thread.join()

async def serve():
    for _ in range(4):
        threading.Thread(target=start_threads).start()
    script = f"import os, time\\nfor _ in range(1000): os.kill({os.getpid()}, {signal.SIGUSR1}); time.sleep(0.002)"
    await (await asyncio.create_subprocess_exec(sys.executable, "-c", script)).wait()

run_server("busy", serve, None)
"""


def test_stack_dumps_do_not_crash_a_busy_server():
    result = subprocess.run([sys.executable, "-c", BUSY_SERVER], capture_output=True, timeout=120)
    assert result.returncode == 0
    assert b"in start_threads" in result.stderr
