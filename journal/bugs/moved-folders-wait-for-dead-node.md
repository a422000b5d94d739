# Members whose folders were moved wait for ever for a dead node that holds no seat

Scripts: `moved-folders-wait-for-dead-node`
State: fixed

A model that tested the operator's tools found it. The only node outside the roster's committee was dead, and the three members were moved with `depart` and `--arrive`. All ran with all their data, and served nothing. `node vouch` was refused, and `node retire` needs the stalled roster.
Any other committee did the same if its folders moved while the roster was down.

## Cause

A vouch did two things at once: it let a majority go on without the other members, and it stood in for the outside word. A moved folder may have arrived elsewhere too, so it refused both.

## Fix

Once every member has answered, only the outside word is missing. The member that waits for it then asks the moved ones, and from then on they take a vouch (`restore/arrivals.rs`). Vouches for most of the members stand in for the clearance. They lift no gate, so every member is still needed.

`a_vouch_stands_in_for_the_outside_word_once_moved_folders_have_all_answered` fails without the fix, and `one_true_vouch_does_not_clear_two_old_archives` fails if one vouch is enough.
The model is unchanged, since its vouch already allows every quorum that this one does.

## What it costs

There are two new messages between nodes. Operators who falsely vouch for most members' old archives can [revive a committee that has moved](false-vouches-revive-moved-committee.md), as they could with images.
