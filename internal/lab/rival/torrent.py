"""One libtorrent peer, given a job as JSON; or, given PAYLOAD TORRENT PIECE_BYTES, the maker of its torrent."""

import json
import os
import signal
import sys
import time

import libtorrent as lt

SETTINGS = {
    # The lab names the peers, and nothing leaves its network.
    "enable_dht": False,
    "enable_lsd": False,
    "enable_upnp": False,
    "enable_natpmp": False,
    # uTP yields to delay by design, and costs far more CPU.
    "enable_incoming_utp": False,
    "enable_outgoing_utp": False,
    "in_enc_policy": int(lt.enc_policy.disabled),
    "out_enc_policy": int(lt.enc_policy.disabled),
    # Nobody here needs an incentive to share.
    "unchoke_slots_limit": -1,
    "max_out_request_queue": 64,
    "connection_speed": 500,
    "smooth_connects": False,
    "min_reconnect_time": 1,
    # More threads only cost CPU at these rates.
    "hashing_threads": 1,
    "aio_threads": 2,
    "alert_mask": int(lt.alert.category_t.status_notification | lt.alert.category_t.error_notification),
}


def make(payload, torrent, piece_bytes):
    files = lt.file_storage()
    lt.add_files(files, payload)
    made = lt.create_torrent(files, int(piece_bytes), lt.create_torrent.v1_only)
    lt.set_piece_hashes(made, os.path.dirname(payload))
    with open(torrent, "wb") as out:
        out.write(lt.bencode(made.generate()))


def stamp(path):
    with open(path, "a") as out:
        out.write(f"{time.clock_gettime_ns(time.CLOCK_BOOTTIME)}\n")


def work(job):
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
    session = lt.session({**SETTINGS, **job.get("settings", {}), "listen_interfaces": job["listen"]}, 0)
    params = lt.add_torrent_params()
    params.ti = lt.torrent_info(job["torrent"])
    params.save_path = job["dir"]
    params.flags &= ~(lt.torrent_flags.paused | lt.torrent_flags.auto_managed)
    torrent = session.add_torrent(params)
    while torrent.status().state not in (lt.torrent_status.downloading, lt.torrent_status.seeding):
        time.sleep(0.05)
    stamp(job["ready"])

    signal.sigwait([signal.SIGUSR1])
    for peer in job["peers"] or []:
        ip, port = peer.split(":")
        torrent.connect_peer((ip, int(port)))
    while True:
        session.wait_for_alert(10_000)
        for alert in session.pop_alerts():
            if isinstance(alert, lt.torrent_finished_alert):
                stamp(job["done"])
                signal.pause()
            elif alert.category() & lt.alert.category_t.error_notification:
                print(job["listen"], alert.message(), file=sys.stderr)


if len(sys.argv) == 2:
    work(json.loads(sys.argv[1]))
else:
    make(*sys.argv[1:])
