# A repeated rotation of an app exits 0 although it missed a lot

Scripts: `repeated-rotation-hides-missed-lot`
State: fixed

If a listing is trimmed and the home does not know it, `ns rotate --app` hands over the catalog and exits 5. The former owner may then no longer read a private catalog. So a repeat only finds that the catalog's named entry is saved, and exits 0, while that key still owns the lot.

That entry now has no name when something was missed, so a repeat finds none and exits 5. That takes no state.
