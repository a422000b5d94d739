# Telling a secret key from a public one

A key file holds 64 hexadecimal digits, and so does a list of one public key. `revoke --keys-from alice.key` said "saved", revoked nobody, and put Alice's secret in
the log for ever. A list with one mistyped digit likewise revoked fewer keys than it named.

| Option | New secrets | Secrets of 0.2.0 | Mistyped keys | Breaks |
|---|---|---|---|---|
| A label in the key file | All caught | None | None | Every program that reads the documented file, and 0.2.0's clients |
| A checksum in public keys | All | All, once bare digits are refused | All | Every stored list, and every interface |
| **Test that the key is a real one, and draw secrets that fail the test** | All | 15 in 16 | 15 in 16 | Only made-up keys |

A label was the first plan. It does nothing for the files that exist, and those are the ones in use. The third option needs no new format. Half of all strings of 32
bytes are points of the curve, and an eighth of the points are in the subgroup where real keys lie. Drawing only seeds that are no point costs one bit of 256, and
Ed25519 has about 128 bits of strength. The subgroup test takes a scalar multiplication, which would add seconds to a grant of 200,000 keys, so a list of over
256 keys gets only the test for a point.

The command line narrows what is left. It refuses the secret of any key in its home, and a list named `*.key`. `revoke` also reads the policy, and sends nothing if a
key was never granted. Python refuses the secret of the key that signs. So one older secret in sixteen can still be granted, if it is another person's and has been
copied out of its `.key` file. The nodes do not apply the test, because logs already hold such keys and must stay valid.

`revoke` does not check the signatures in the policy that it reads. The page is certified, and a revocation is urgent. In an open namespace every key counts as
granted: otherwise each ban there would need `--ungranted`, and a flag that is always given protects nobody.

## Other slips

- **The roster** refuses to be deleted, closed, trimmed or made private. The rule is in `Log::judge` and not in the audit's replay, so that a roster which 0.2.0 let
  somebody trim still verifies. The refusal is `Malformed`, because a client of 0.2.0 hangs up on a reason that it does not know.
- **UTF-16** for `write --lines` is refused and not converted, because payloads are never altered.
- **A signal** waits for the open writes' results, and then ends the process by that same signal. An exit code would have let a shell's loop go on after Ctrl-C.
  Ctrl-C also ends the program that feeds the pipe, so a last line with no line end is then dropped: it may be half of a bid.
