# An HTTP answer that was cut short paired its `next` with the `era` of entries that it did not send

Scripts: `cut-page-names-wrong-era`
State: fixed

A model that tested HTTP found it, with time-outs of a few milliseconds. After a second recovery, most of 200 readers that had lost nothing were told to undo everything.

The feed moved its era before it waited for a page to be encoded, and its number after that. A time-out could fall between the two.

The number, the era and the lineage are now one value, which the encoder returns with the text. The test is `a_place_is_that_of_the_last_encoded_entry`. The script shows the race itself.
