# An owner that gets its catalog back can never ban in sellers' lots

Scripts: `returning-owner-cannot-ban`
State: fixed

A model that tested the clients found it. The manual says that after the catalog's owners change, each seller repeats its creations, which puts the new owners in.

A house hands its catalog to a deputy, which later hands it back. The seller repeats its creation after each change, and both exit 0. Every `app revoke` by the house then exits 5 with "Repeat the command to resume", and the banned key goes on bidding.

The first repeat [revokes the former owner](former-house-key-keeps-sellers-lots.md), which is for ever. The second leaves that key out as barred, and does not say that no owner of the catalog now oversees the lot.

[That revocation is gone](app-grant-revokes-former-owner.md).
