# The certificate's alert missed an issuer that expires first

Scripts: none
State: fixed

A model that tested the operator's tools suspected it, and the code showed it. The metric of expiry read only the first certificate in the file, though clients refuse the chain once an intermediate has expired.

It now gives the earliest end of any certificate in the file. The test is `a_chain_expires_with_the_first_of_its_certificates`.

An expired issuer that clients pass over now pages too, until it is taken out of the file.
