"""A revocation of two entries is `saved` only if both are in the log, and a repeat under its ID finishes it.

The command is stopped as it sends its second entry. A recovery loses the first, the owner resumes the namespace, and the command
runs on. With --control the recovery keeps the first entry.
"""

from closingkit import *

keelway = python_sdk()

with Network(*THREE) as net:
    ns = net.create("lot", "--open")
    keys = [net.key("cheat")] + [keelway.Key.generate().public for _ in range(16_384)]
    (net.home / "barred").write_text("\n".join(keys) + "\n")
    backup, sent, stopped = take_backup(net, "night", ns), [], threading.Event()

    def is_second_entry(message):
        sent.append(len(message))
        return sum(sent[:-1]) > 16_384 * 32 and bytes.fromhex(keys[-1]) in message

    def stop():
        command.send_signal(signal.SIGSTOP)
        stopped.set()
        time.sleep(300)

    revoke = ("revoke", ns, "--keys-from", "barred", "--id", "purge", "--timeout", "90s")
    command = net.spawn(
        *revoke, "--json", "--node", before(net.nodes[0], is_second_entry, stop), stdout=subprocess.PIPE, text=True
    )
    stopped.wait(40) or setup_failed("the second entry did not pass the relay")
    stopped_at = time.monotonic()
    recover_from(net, take_backup(net, "later", ns) if CONTROL else backup, ns)
    command.send_signal(signal.SIGCONT)
    pause, told = time.monotonic() - stopped_at, last_answer(command, 200)
    pause > 25 and told.get("reason") == "expired" and setup_failed("the recovery outlasted the write's lifetime")
    fate, cheat = net.text("fate", ns, "--id", "purge")[1].strip(), bid(net, ns, "bid", "--key", "cheat")
    repeat = (net.run(*revoke, limit=200)[1] or [{"outcome": "an error", "reason": None}])[0]
    later = bid(net, ns, "later bid", "--key", "cheat")
finish(
    (told.get("outcome") == "saved" and cheat["outcome"] == "saved")
    or repeat["outcome"] != "saved"
    or later["reason"] != "revoked",
    f"`revoke` says {told.get('outcome')} and `fate` {fate!r}; the first key's bid is {cheat['outcome']}; "
    f"a repeat is {repeat['outcome']} ({repeat['reason']}), and that key's next bid is {later['outcome']}",
)
