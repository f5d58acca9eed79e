"""A host whose round trip is 11 s, and which loses nothing, never connects. It goes on serving a build that has been withdrawn.
It should be back within the rollback deadline, here three minutes. CONTROL has a round trip of 1 s."""
import asyncio, socket, struct, threading

from harness.rig import CONTROL, apply, main, must, must_fw, show, start_fleet, web_service
from harness.stores import Node, all_serve, served, ship

ONE_WAY = 0.5 if CONTROL else 5.5


async def carry(reader, writer):
    loop = asyncio.get_running_loop()
    try:
        while data := await reader.read(65536):
            loop.call_later(ONE_WAY, lambda data=data: writer.is_closing() or writer.write(data))
    except OSError:
        pass
    await asyncio.sleep(ONE_WAY + 0.01)
    writer.close()


async def connected(reader, writer):
    port, address = struct.unpack('!2xH4s8x', writer.get_extra_info('socket').getsockopt(socket.SOL_IP, 80, 16))  # SO_ORIGINAL_DST
    far_reader, far_writer = await asyncio.open_connection(socket.inet_ntoa(address), port)
    await asyncio.gather(carry(reader, far_writer), carry(far_reader, writer))


async def long_wire():
    await (await asyncio.start_server(connected, '127.0.0.1', 7500)).serve_forever()


def scenario():
    hosts = start_fleet()
    apply(web_service('rollout: {waves: [100], bake: 1s, rollback_deadline: 3m}'))
    ship('1'), ship('2')
    threading.Thread(target=asyncio.run, args=[long_wire()], daemon=True).start()
    must('nft', 'add table ip far; add chain ip far out { type nat hook output priority -100; }; add rule ip far out meta skgid 4300 tcp dport 7400 dnat to 127.0.0.1:7500')
    host = Node('eu-west-1').stop().start(group=4300)
    must_fw('rollback', 'web', '--reason', 'bad')
    back = all_serve(hosts, '1', 185)
    show('status')
    print('hosts serve', served(hosts), '\n' + host.tail())
    return not back


main(scenario)
