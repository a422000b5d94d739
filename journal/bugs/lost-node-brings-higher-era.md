# A lost node returns with an earlier decree of a higher era, and stops the present one

Scripts: `lost-node-brings-higher-era`
State: fixed

A model that tested [eras in turn](two-decrees-share-an-era.md) found it. Either of two stewards can sign alone. One decrees era 2. After another disaster the other decrees era 1 from the same backup, and names the third node lost. The owner resumes, and 20 writes are saved.
The third node returns with its decree, which stops the two healthy members. The next plan takes the copy that was resumed in era 2 for the later one, and keeps none of the 20 writes.

Eras no longer rise with time, but nodes and plans both assume that they do.

Eras in turn are gone, and a decree needs a majority of the stewards. The script now has the other steward sign too, if one alone is refused.
