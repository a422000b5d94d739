# A repeated `ns rotate --app` succeeds on the word of an earlier rotation

Scripts: `earlier-rotation-hides-missed-lot`
State: fixed

A former owner may not read a private catalog. So its repeat only asks whether the named entry that ends a whole rotation is saved. If the app had gone to the same buyer before and come back, the first rotation's entry answered, and the command exited 0 while the signer kept a newer lot.

A repeat cannot learn when its key last became the owner, but a catalog's size needs no right to read. So that entry is now named by its own number, and a repeat asks only for the last.

The first try kept the name, and compared the answer with the size. That failed the true repeat of a second rotation, whose name the first had used up.

The cost is that a true repeat exits 5 too, once the new owner has written to a private catalog. It changes nothing either way.
