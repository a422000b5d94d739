"""Python reads a list that names one namespace twice, by name and by ID. Is each entry given once? The control names it once."""

from rightskit import *
import keelway

with Network() as net:
    ns = net.create("lot").hex()
    with keelway.connect(net.nodes[0].url, net.id, key=keelway.Key.load(net.home / "keys" / "owner.key")) as client:
        for number in range(3):
            client.write("lot", f"bid {number}")
        seen = []
        for names in [["lot"]] if CONTROL else [["lot", "lot"], ["lot", ns], [ns, ns.upper()]]:
            try:
                with client.read(names) as reader:
                    seen.append([entry.seq for entry in reader])
                    print(
                        [name[:6] for name in names],
                        seen[-1],
                        "cursor:",
                        [part[62:68] for part in reader.cursor.split()],
                    )
            except ValueError as error:
                print([name[:6] for name in names], "refused:", error)
done(any(numbers != [1, 2, 3, 4] for numbers in seen), f"the log has entries 1 to 4, and one reader gave {seen}")
