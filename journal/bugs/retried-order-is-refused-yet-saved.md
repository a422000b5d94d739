# A saved line was refused when it was retried twice

Scripts: `retried-order-is-refused-yet-saved`
State: fixed

A model that tested 0.6.0 found it. The first line of a gathered batch ended `unknown`, and so did its retry. That answer's ID had lost its `+0`, so the next retry met the batch as a plain write, and was told `conflict`.

A retry passed on the outcome of whichever write it had sent. For later lines that had no ID at all, which tells a program that the write can never land. TypeScript's `submit`, which its manual gives as the way to retry, answered with the batch's first number.

An outcome now holds the gathered ID itself, and every answer to a retry has it. TypeScript gives each failed line its own view of the batch's bytes, by which `submit` knows the line.

The tests are `test_a_write_in_doubt_keeps_its_id_and_lands_once` and TypeScript's `gathering.test.ts`. In Rust, `Written::place` became `Written::gathered`.
