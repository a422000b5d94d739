# After a short outage at the closing time, a watch went on showing the lot as open

Scripts: `outage-delays-the-watch`
State: fixed

A model that tested the close found it. Each wait counted from the last certified time, so one failed question started the whole wait again.

A watch now reckons the log's time from the moment at which it learned it. It asks once that or the local clock has reached the close, and then at most 5 s apart. Both clocks only say when to ask. A client whose clock is fast pays a head every 5 s until the close.

TypeScript's test is "a watch asks again at once if its question at the closing time fails". Only the script shows it in Rust.
